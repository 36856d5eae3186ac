# The CPU time of the calibrated codec

## Problem
The codec took 26% of a phone's compute time on pythia-1b, against a target of 15%. `benchmarks/codec_speed.py` replays the five
visits of one recorded batch of about 1,024 tokens. All times below are CPU milliseconds for those five visits, on one core of a
Zen 5 virtual machine whose other cores were busy. The same code varied by up to 1.6 times from minute to minute, so versions ran
alternately, three times each. The noise targets were those of `a96909d`, except under "Whole runs".

## Result
Medians, with the range in brackets. The bytes of each tensor changed by at most 0.4%, and so did its error.

| Model | Phone before | Phone after | Shard before | Shard after |
| --- | --- | --- | --- | --- |
| pythia-1b, packed | 3,026 (2,543 to 3,545) | 995 (982 to 1,068) | 2,875 (2,431 to 3,346) | 1,156 (1,108 to 1,202) |
| distilgpt2, packed | 1,045 (863 to 1,189) | 396 (364 to 535) | 930 (732 to 1,030) | 386 (376 to 511) |
| SmolLM2-135M, single messages | 591 (564 to 627) | 304 (252 to 359) | 619 (607 to 657) | 321 (258 to 363) |
| load-test, single messages | 79 (77 to 80) | 72 (52 to 75) | 84 (81 to 87) | 66 (47 to 68) |

The load-test model gains little. Its time is the interpreter's overhead on thousands of small calls, none above 4% of the profile.

## Whole runs
The codec's share of the phones' compute time in `simulate --pack --epochs 5`, with 2 or 3 phones, on one core. One run each.
`summary.json` counts the adapter sync in neither time; it takes about 10 ms a step at 1B.

| Model | Before | With the same noise targets | With those of `7d3096c` |
| --- | --- | --- | --- |
| pythia-1b | 22.8% | 10.8% and 11.0% | 13.2% |
| distilgpt2 | not run | 17.5% | 18.8% |

The newer targets make the bound bind in the first epochs at 1B. Each correcting layer then made the encoder synthesize the whole
batch again. It now decodes only the samples whose error is unknown (`d9dab53`): 1,281 ms against 1,471, in one pair of runs.

## Each change
On pythia-1b, in an earlier and slower series. Each row includes those above it.

| Change | Phone | Shard |
| --- | --- | --- |
| Before | 3,337 (3,005 to 3,403) | 3,125 (2,849 to 3,288) |
| Trellis and Hadamard transform in vector registers, no transposed copy (`6cdd9f8`) | 2,910 (2,808 to 3,079) | 2,779 (2,661 to 2,967) |
| Products on the model's backend, fused elementwise passes (`bce57c9`) | 1,917 (1,906 to 2,058) | 1,846 (1,818 to 1,900) |
| Compiled passes in the entropy coder, batched adapter codecs (`b8f9504`) | 1,759 (1,655 to 1,765) | 1,647 (1,581 to 1,647) |
| Error bound proven from the coefficients (`44cfb5f`) | 1,381 (1,132 to 1,802) | 1,571 (1,311 to 1,970) |
| Layers decoded in cache-sized tiles, transform in place (`95e48c3`) | 1,402 (1,322 to 1,429) | 1,553 (1,507 to 1,594) |

The last row's gain is within the noise of whole replays. The kernels by themselves, on 1,024 by 2,048 values:

| Kernel | Before | After |
| --- | --- | --- |
| Product with the basis | 110 | 56 in float32, 28 in bfloat16 |
| Trellis encoding at 0.2 / 1.25 bits a value | 41 / 147 | 10 / 42 |
| Trellis decoding at 0.2 / 1.25 bits a value | 13 / 24 | 2.7 / 5.5 |
| Reordering, rotating and adding a layer, without and with tiles | 7.0 | 3.6 |

### Products
The old code already called oneDNN, through `to_mkldnn`, and I assumed that it ran at the processor's rate. It ran at half of it.
The model's `FrozenLinear` gives the full rate, bfloat16 and the shard's device in one step. Its prepacking gained 3% and
silently doubled the bases' memory, because it also packs the transpose; the codec turns it off. The bases now take 72 MiB, not 128.

A bfloat16 analysis has an error of 0.2% of the activation, beside the codec's 8% or more. The activation's synthesis stays
float32, because PyTorch rounds a bfloat16 product's output, and the bound's reserve of 0.5% would no longer cover every case.

### The bound without a product
The calibration's sensitivity floor makes the axes nearly a scaled rotation: their spectral norm is 1.14 to 1.15 times their root
mean square singular value. So the error of the coefficients bounds the true error closely, and a residual frame with an error
below about 0.165 needs no synthesis. The reported error of such a frame is then an upper bound. Keyframes are still
measured, so that every batch has one end-to-end check. Where the bound binds, this gain is lost.

### Vector registers
numba kept the 128 path scores in memory and divided once for each bit. `simd.py` gives it a 16-lane type in portable LLVM IR. The
tests also pass when it is compiled for SSE2 alone, and with numba 0.61. With AVX2 and float32 products, the profile of the
phone on distilgpt2 showed 115 ms in the search against 244, and 424 ms in products against 806. It has not run on ARM.

## Tried and dropped
| Idea | Result |
| --- | --- |
| No row rotations in residual layers | Saves 4 Gram matrices, about 80 ms; the activation's bytes rise by 1.0% (distilgpt2: 0.5%) |
| One power iteration in the SVD, not two | Saves about 10 ms; the activation's bytes rise by 0.8% (0.5%) |
| int8 products | 14 ms against 28. Not built: it needs a scale for each row and column, and a second path for processors without VNNI |
| NumPy's OpenBLAS | 109 ms, as slow as the old code |
| A vector transposition without tiles or prefetching | 2.4 ms against 3.0: the time is memory latency, not instructions |
| Holding the GIL in the entropy coder's kernels | No consistent difference with four threads |
| Decoded references at rest | Not built. The limit of 80 MB allows 4.9 bits a value, and replaying a dense layer now takes under 10 ms |
| One inverse transform for a chain; fewer passes of rate search | The code already summed the layers first, and has no trial encoding |

## Costs
- The first use after an installation compiles for 23 s, against 10 s. Later starts load the kernels in 1 s.
- numba's cache checks only a kernel's own file, so a changed callee in another file kept running as old code. `kernels.py` now
  keys the cache on all kernel files.

## Distance from the roofline
At 1B a phone does 129 GFLOP of bfloat16 products and one float32 product in five visits, which is 445 ms at 330 and 155 GFLOP/s.
The trellis needs an estimated 25 ms at four vector instructions a cycle, and one pass over each input and output about 30 ms.
The phone is therefore at 2.0 times its roofline of 500 ms. A shard has 116 GFLOP and five float32 products, and is at 1.7 times
its 680 ms. After the products, the largest parts are the trellis search (6 to 9%) and decoding (5 to 7%); nothing else reaches 5%.
Half of a shard's codec time is products, which a GPU shard runs on its device. The other half stays on the host.
