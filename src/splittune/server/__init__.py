"""Shards and aggregators."""
