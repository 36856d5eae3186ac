# Bounding oneDNN's kernel cache

## Problem
Unpadded batches have a different row count in every step, and oneDNN compiles a kernel for every shape. A shard on the
load-test model, whose weights take 1 MB, grew to 1.3 GB and took 42 ms a step against 22 ms with repeated shapes.

A first measurement showed 8.5 kB for each shape, and was wrong: the heap had free space to grow into. Private memory
after `malloc_trim` shows 0.57 to 0.64 MB, and 1 ms to compile, of which over half is page faults. Half of the memory is
the kernel in oneDNN's cache. The other half is its descriptor, which PyTorch also keeps in a cache of 1,024 entries for
each thread. A step uses about 23 shapes, so each simulated phone would gain about 14 MB for each distinct batch.

## Options
| Option | Load-test shard, ms a step | Resident memory |
| --- | --- | --- |
| First version | 42 | 1,300 MB after 2,000 steps |
| Explicit backward, rows rounded to 16 | 14 | 835 MB |
| + narrow models: rows rounded to 64, attention through MKL; bounded caches (chosen) | 13 | 334 MB, flat |
| No cache at all | not run; 0.4 ms more for each product | no growth |

Batches had 500 to 1,024 tokens. An empty process with PyTorch takes about 250 MB.

## Decision
- Row counts are rounded up to 16, or to 64 in a model at most 128 wide. Bin widths are rounded up to 16.
- PyTorch's descriptor cache is cut to one entry, which cost no measurable time.
- A shard keeps 512 kernels. A phone of a wide model keeps 32, enough for one step; compiling them again costs an
  estimated 2% of a distilgpt2 step.
- A narrow model's phone would spend more on compiling than on computing. `PhoneModel.compile_kernels` builds all of its
  kernels in 0.5 s before the fleet forks, so that phones share them. Over 40 steps with different sizes, a process then
  grew by nothing, against 170 MB before.
