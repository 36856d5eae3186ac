# The Helm chart

## Problem
Shards should run on spot machines and scale from zero. A phone's attempt lives in one shard, so each shard needs its own address, and the tensors must not be decrypted on the way.
The run's directory mixes four secret files with 75 MB of model files, and a Secret holds 1 MiB.

## Choices
None of the options that lost was built.

| Question | Chosen | Lost |
| --- | --- | --- |
| A shard's address | A StatefulSet, and HAProxy routing by TLS server name, with one route for each possible index | An Ingress decrypts. A load balancer for each shard takes minutes to create. |
| Secrets apart from files | An init container links both volumes into one directory | Nested `subPath` mounts need placeholder files on the read-only volume, and never update. |
| Scaling from zero | KEDA, on the aggregators' demand metric. The gateway's backup is their fallback port. | A HorizontalPodAutoscaler needs an alpha feature gate for zero in 1.34. The gateway's connection count would include port scans. |
| Liveness | `/metrics` | `/health` answers 503 during every election, so it would restart the fleet. |

## What has run
`tests/deploy/test_chart.py` has both tests, against kube-apiserver and kube-controller-manager 1.34.3, and as processes.

- Running the rendered commands found that the fallback port ignores the host of `--address`. The chart passes `--listen`.
- The first version of the process test stopped a fixed shard, which the phone might not have used. It now stops the one that served it.
- KEDA's definition is a stand-in that accepts any field, and the Prometheus query has not been evaluated.
- No image registry was reachable. Buildah built the Dockerfile on a base from `debootstrap`, with Python 3.11. The environment takes 1.7 GB, and imports the servers as user 10001.

A new shard compiles its kernels, because numba's cache is specific to the processor and the pod's volume is empty. What that adds to a start from zero is not measured.
