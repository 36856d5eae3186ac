# The codec on NumPy

## Problem
torch has no Android or iOS wheel, and 39 of the codec's 73 files imported it. Every later change of the codec would have had to be
made twice, or ported afterwards. A study by a model had converted the `calibrated` codec for training phones only, and had broken the server.
The goal was one codec for both sides, unchanged frames, and a shard that is no slower.

## Decision
Every codec takes and returns float32 NumPy arrays. The only part with two implementations is the large product, behind the three methods of
`codec/products.py`. Phones use NumPy's. Shards pass their `ComputeSettings`, and get the oneDNN and GPU products that they had before.
Calibration keeps torch, in modules that a phone never imports. `tests/codec/phone_program.py` runs all that a phone runs, and a test
checks that it loads no torch.

## Result
`benchmarks.speed.codec_speed --pack`: CPU milliseconds for five visits of one batch of about 1,024 tokens. Four alternating runs of each
version, on an idle AMD EPYC. Its times suggest that it lacks bfloat16 instructions; that was not checked. The 1B profile had a short calibration.

| Model | Phone, 0.4.0 | Phone, NumPy | Shard, 0.4.0 | Shard, NumPy |
| --- | --- | --- | --- | --- |
| pythia-1b | 3,561, 3,587, 3,585, 4,171 | 2,689, 2,629, 2,766, 2,651 | 3,129, 3,205, 3,172, 3,647 | 3,144, 3,138, 3,272, 3,184 |
| distilgpt2 | 976, 1,006, 981, 1,205 | 831, 796, 813, 813 | 869, 888, 877, 1,061 | 898, 867, 903, 879 |
| pythia-14m | 227, 211, 222, 220 | 192, 205, 205, 202 | 190, 178, 187, 185 | 170, 180, 180, 178 |

Each tensor's bytes differ by at most 0.06%, and its error by at most 0.0004. Each version decodes the other's frames of three visits of
distilgpt2: exactly with `none` and `svd`, and within 8e-7 with `calibrated`.

Most of the phone's gain is not NumPy's. The activation's encoder computed its analysis product twice, and discarded the first result.
The two effects were not timed apart.

On a busy Zen 5, which has bfloat16, **the phone's codec is 7 to 16% slower for pythia-1b**, because NumPy has only float32. The two versions shared one core at
the same time, so that both saw the same load:

| Model, three pairs | Phone, 0.4.0 | Phone, NumPy | Shard, 0.4.0 | Shard, NumPy |
| --- | --- | --- | --- | --- |
| pythia-1b | 3,344, 3,269, 3,474 | 3,875, 3,510, 3,965 | 2,920, 2,821, 3,128 | 2,831, 2,672, 3,004 |
| distilgpt2 | 1,162, 1,127, 1,266 | 1,044, 1,139, 1,190 | 1,052, 933, 1,121 | 915, 970, 1,107 |

A phone's five bases of pythia-1b take 84 MB there instead of 50 (computed). Without bfloat16 they always took 84.

## Options
| Question | Option | Numbers | |
| --- | --- | --- | --- |
| The shard's products | NumPy on both sides | On Zen 5, decoding a final hidden state took 131 to 195 ms with NumPy, and 64 to 67 with oneDNN's bfloat16. A GPU shard would lose its device. | Rejected |
| | A product that the shard substitutes | The tables above | Chosen |
| | int8 | The codec never used it: its int8 products are the model's. | Not tried |
| 16-bit payloads, [1018, 768], encode and decode | torch, as before | 1.2 and 0.8 ms | |
| | `astype` | 5.2 and 2.3 ms. Shards of `none` and `svd` would have become slower. | Below 65,536 values |
| | Two kernels in integer arithmetic | A whole frame: 1.8 to 1.9 and 1.1 to 1.4 ms, against torch's 1.9 to 2.0 and 1.2 to 1.3. At width 2,048: 5.2 and 4.2 to 4.6, against 5.6 to 6.1 and 3.7 to 4.0. | Chosen |
| | Bit operations in NumPy | Hundreds of calls a frame, each of which hands over the GIL | Not built |
| Adding a low-rank layer, [1018, 2048], ranks 8 and 32 | torch's `addmm_`, as before | 3.1 to 3.4 and 2.7 to 5.3 ms | |
| | NumPy | 2.1 and 4.2 ms. Its rounding [depends on the processor](kernel-library.md#identical-coefficients). | Rejected |
| | A kernel that goes row by row | 1.7 and 8.3 ms. The Zen 5 shard took 3,043, 3,410 and 3,174 ms, against 2,939, 3,227 and 3,178. The idle machine's table has this kernel. | Replaced |
| | A kernel with packed panels of the right factor | 1.0 and 2.8 ms | Chosen |
| BLAS threads on a phone | OpenBLAS's default | Eight products of [1024, 768] by [768, 768], with pauses, on two cores: 0.94 CPU seconds, since idle threads spin | Rejected |
| | One thread, through threadpoolctl, during each call of the codec | 0.13 seconds. Setting and restoring the limit takes 15 µs. | Chosen |

The limit is process-wide while a call runs, so an app's own NumPy work on another thread is limited too. The codec's products on a phone no
longer use `threads_per_step`. Shards, aggregators and fleets already start with one BLAS thread, so they have no pool before or after a fork.

The kernels cost `none` and `svd` the import of numba in the full distribution, for models at least 64 wide. A frame below 65,536 values
is up to three times slower to code than with torch, which is under 0.5 ms.

At distilgpt2's shape, in one run each, evaluation frames are byte-identical, and take 37 and 21 ms to encode and decode, against 53 and 30.
`svd` residuals take 41 and 82 ms to encode, against 52 and 101, with equal errors. Their subspace iteration starts from other random
numbers, so their bytes differ by 0.04%.

Three threads of one process, which decode activations and encode cut gradients of distilgpt2 on three busy cores, took 3.42, 3.50 and 3.48 s,
against 3.38, 3.29 and 4.03 s before. Their voluntary context switches were 7,400 to 9,600, against 5,100 to 9,300. So no effect of the GIL
shows above the noise. More threads, and a GPU, were not measured.

## Left
`ModelSpec`, `PackageWeights` and `PhoneComputation` still import torch, through the model. The codec names `ModelSpec` only in annotations,
and `PackedMatrix` returns NumPy rows. Loading the profile still multiplies out five bases at each start: 4.4 s for pythia-1b on a busy core,
against 5.2 s before. A warm start of 1.5 s needs them cached on disk, or applied as reflections.
