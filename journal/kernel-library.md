# Kernels compiled ahead of time

## Problem
numba and llvmlite have no mobile wheels and take 220 MB, and iOS forbids a JIT. The project has no C, and each kernel must exist once.
A study by a model showed that numba's LLVM IR can be linked into a shared library with a few runtime functions. It recorded the
signatures by tracing one training run, selected the library by an environment variable, and needed a system `lld`. It also found that
fused multiply-adds made x86-64 and Arm differ by 3.5e-8.

## Decision
The build hook of `splittune-phone` runs `kernels/library_builder.py`. A package that contains the library uses it, and any other uses numba.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Signatures | The kernel's annotations. The build checks the result type. Under numba, a call with other types raises too, so every test checks them. | A trace, which misses the paths that the traced run did not take, and goes stale |
| Who uses the library | Only the phone distribution. Shards keep code that is compiled for their processor, and a checkout needs no build. | Everyone: each edit of a kernel would need a rebuild |
| Linker | Zig's, from PyPI, as a build requirement (101 MB). It has glibc's stubs, and links for Arm too. | The system's `cc`, which slim images lack |
| x86-64 | Three libraries (v2, v3, v4) of about 155 kB each, selected by NumPy's list of extensions | One for v3, which older processors cannot run |
| Runtime | Five functions, emitted with llvmlite. The x86-64 library imports only `malloc`, `free`, `memset` and four functions of libm. | numba's, which needs its C extension |

The shard's 8-bit and softmax kernels are left out, because their modules import torch, which the build would then have to install.

## Identical coefficients
A decoder's coefficients are the state of the closed loop, and prediction from earlier rows will depend on them. Three things made them
depend on the processor:

1. Fused multiply-adds, in the row rotations and in the sum of tiles.
2. The BLAS product of a low-rank layer. A kernel now adds it term by term ([its time](codec-on-numpy.md#options)).
3. numba lets a kernel inherit `fastmath` from the first caller that compiles it. It is now always set.

A wrong guess: that removing `contract` from the multiplication suffices. It did on x86-64. On Arm, LLVM fused the pair although only the
addition had the flag, and four of nine digests differed. Decoders now use both `multiply_unfused` and `add_unfused`.

Unfused rotations round slightly more. The test that compares the documented float64 decoder had an absolute tolerance of 0.001, which five
values near 3,000 then exceeded by up to 0.0005. It now also allows a relative error of 1e-6.

## Result
| Check | Result |
| --- | --- |
| Eight fixed frames and a weight matrix, under numba, the three x86-64 libraries, and the Arm library under qemu | Identical bits |
| The phone's program with new executable memory forbidden (`PR_SET_MDWE`) | Passes, in 1.1 s |
| The codec's tests against the library | All pass but the 15 that quantize weights, which only `init` does |
| A phone installed from a git URL, without numba, against a shard (`make test-wheel`) | Trains, and the run verifies |
| Installed size, with torch | 1.07 GB, from 1.29 |
| Compiling and linking | 35 s for Arm, and 84 CPU seconds for the whole x86-64 wheel |
| The phone's codec time for pythia-1b, two runs on a busy machine | 4,729 and 4,067 ms, against numba's 4,170 and 4,391: within the noise |
| Of which the adapter syncs, with their many small calls | 104 ms, against 55: each call is checked and packed in Python |

## Left
Nothing has been linked for Android or iOS. `library_builder` takes any target triple and linker, but the hook builds only for the machine
that it runs on, and only Linux with glibc has been tried. iOS also needs the library in a framework. The kernels' 16 lanes are lowered
to NEON by LLVM, and their speed on Arm is unmeasured. A kernel that fails an assertion leaks its temporary arrays.
