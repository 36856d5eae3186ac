apiVersion: v2
name: splittune
description: Shards, aggregators, a gateway for phones and an optional store. See docs/operating/kubernetes.md.
type: application
version: 0.7.0
kubeVersion: ">=1.28.0-0"
