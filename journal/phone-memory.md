# A phone's memory without bfloat16

## Problem
A pythia-1b phone peaked at 1.86 GB in float32, against a target of 1.5 GB. Resident MB, measured stage by stage in a process
with only the model:

| Part | MB |
| --- | --- |
| Python, PyTorch and other imports | 241 |
| Head and two blocks in float32, although the checkpoint has 16 bits | 824, of which 412 are the head |
| Two forward passes | 272 |
| Temporary tensors of a backward pass | 125 |
| Codec, tokenizer and client (the difference to a whole phone) | about 400 |

Wrong guess: that the embedding was held in float32 too. It was mapped for each lookup, but all 206 MB at once.

## Options
- **Widening** (commit `39d468b`): hold every matrix in its stored 16 bits, and convert a tile for each product. The head's
  mean row must then be subtracted after the conversion, because the difference does not fit 16 bits.
- **Streaming** (chosen): hold no head, and read each tile from the checkpoint when it is used. Embedding and label rows are
  looked up in sections of 64 MB. The blocks stay as they were.

Both give bit-identical gradients. All times are CPU time on a shared Zen 5 core, where identical code differed by up to 10%.
The peaks are of one run each of `benchmarks/link_efficiency.py`, with 2 epochs and a shard of one block. The times are medians of 7
alternating float32 steps of 1,024 tokens in one process.

| | Peak, MB | Blocks, s (every visit) | Head, s (first visit) |
| --- | --- | --- | --- |
| Before (whole shard) | 1,890 | 2.70 (2.32 to 3.15) | 3.06 (2.73 to 3.38) |
| Widening | 1,465 | 2.99 (2.70 to 3.33) | 3.16 (2.83 to 3.86) |
| Streaming | 1,463 | 2.59 (2.44 to 2.99) | 3.52 (2.88 to 3.75) |

They save the same. Widening costs time in every step. Streaming costs time only where the phone computes the loss, which under
the default codec is a batch's first visit, and it also saves memory with bfloat16 and with float32 checkpoints.

Other forms of widening, for a product of 1,040 rows with a 2048 x 8192 matrix:

| Form | Extra time |
| --- | --- |
| The whole matrix into a new tensor, which glibc maps anew each time | 16 to 29% |
| Tiles of 16 MB, as in the commit | 3 to 19% |
| Tiles of 128 to 512 rows | 8 to 28% |
| The whole matrix into a reused buffer, whose 67 MB would use up the margin | -1 to 9% |
| 16-bit weights passed to oneDNN with float32 rows | Refused by the operator |

## What streaming costs
Timed inside the call, reading the tiles takes 0.12 to 0.23 s: 4% of the head's time in float32, and 9% in bfloat16. That
extrapolates to 1% and 2 to 3% of a phone's compute time over three epochs. Whole phones cannot resolve it. Three alternating
float32 runs of 3 epochs, with a shard of one block and the codec of a later commit than above:

| | Peak, MB | Compute, s |
| --- | --- | --- |
| Before (`9d16c82`) | 1,870, 1,862, 1,845 | 51.3, 45.4, 45.9 |
| Streaming (`07d8e25`) | 1,436, 1,427, 1,431 | 44.8, 48.0, 49.4 |

Medians of 7 to 9 alternating bfloat16 steps, before and after, also with bit-identical results:

| | Blocks, s | Head, s |
| --- | --- | --- |
| pythia-1b phone | 1.26, 1.30 | 1.59, 1.77 |
| pythia-1b shard of one block, which does not stream | 0.77, 0.77 | 1.62, 1.47 |
| distilgpt2 phone, which does not stream | 0.30, 0.33 | 0.77, 0.73 |

The head's 206 MB now pass through the page cache, which is outside the resident set and which the kernel can reclaim. If it
does, each first visit reads them from storage again. That case was not timed.

A shard kept a third copy of the head only to look up label rows. It now reads them from the checkpoint too.

## Llama-3.2-1B
Peak MB with random weights in its shape, pythia-1b's tokenizer and codec profile, and a shard of one block. One run each:

| | bfloat16 | float32 |
| --- | --- | --- |
| Before | 1,795 | not measured |
| Streaming | 1,286 | 1,831 |
| + the MLP's gates recomputed in the backward pass (`9b100b7`) | 1,222 | 1,734 |

float32 misses the target. The two blocks take 487 MB, and a pass keeps two 8,192-wide tensors for each block's gated MLP,
where pythia-1b keeps one in all. Widening the blocks as well would save 243 MB, which extrapolates to 1.49 GB. That leaves
no margin and slows every step, so it was not done.

## With the phone package
The target became 600 MB. One run each of `benchmarks.package.new_phone` with pythia-1b:

| Peak, MB | bfloat16 | float32 |
| --- | --- | --- |
| Before | 1,110 | 1,450 |
| All matrices streamed from bit-packed temporary files; passes in parts of 40 MiB, recomputed | | 748 |
| **Parts of 24 MiB** | 669 | 695 |
| The same on the first start, which compiles the kernels | 697 | |
| + at most two steps in flight | 659 | |
| + the heap trimmed after 8 MiB of growth, with no such limit | 682 | |

The weights take no resident memory any more. In float32, imports and the tokenizer take 396 MB, the codec's kernels and matrices 100,
a backward pass 110 with fragmentation, and the steps in flight most of the rest. Mapping every allocation above 1 MB saved 40 MB,
and made the blocks twice as slow. Streaming the codec's matrices would save up to 80 MB, and take storage past 300 MB.

Streaming and recomputation make the blocks 3 times slower: the products are 45% of the time, and expanding the tiles 40%.
Storing a row's outliers apart from its bit planes cut the temporary files from 195 to 162 MB for a package of 89 MB.

## What is resident at the peak
The target of 600 MB is missed. A float32 pythia-1b phone, from `/proc/self/status` after each stage and a trim:

| Part | MB |
| --- | --- |
| Python, numpy and PyTorch after import | 234 |
| The client's other imports | 20 |
| numba, LLVM and the kernels | 146, of which 22 are numba's optional imports |
| Tokenizer | 14 |
| The codec's five matrices, from their size | 84 |
| The remainder of a phone between computations: library pages that steps touch, kernel caches, saved outputs | 45 to 80 |
| Temporary tensors of a backward pass | up to 80 |
| Free but resident heap at the peak (the difference) | about 65 |

**Chosen: `splittune phone` blocks the imports of scipy and cffi.** The library does not, because the app may need them.
Peak MB of `benchmarks.package.new_phone` with `shard.worker_count=2` on 4 busy cores, one run each, with a sampling thread in the
phone. The baseline is 25 to 30 MB above that of the previous section, which had earlier code and three workers.

| | pythia-1b, bfloat16 | pythia-1b, float32 | pythia-14m |
| --- | --- | --- | --- |
| Before | 695 | 724 | 499 |
| Without scipy and cffi | 663 | 710 | 485 |

The other options ran in one process without a shard, on two overlapping float32 steps of about 1,000 tokens, one run each.
All gave the same activation frames and gradients. The heap's layout varies between runs, so 15 MB are within the noise.

| Variant | Peak, MB | CPU, s |
| --- | --- | --- |
| Before | 704 | 26.9 |
| Without scipy, cffi and yaml. Each row below adds one change to this one. | 665 | 28.9 |
| `NUMPY_MADVISE_HUGEPAGE=0` | 680 | 29.3 |
| `MKL_DISABLE_FAST_MM=1` | 662 | 29.2 |
| No fast bins (`M_MXFAST` 0) | 679 | 28.1 |
| Each tile and its product freed before the next tile is read | 674 | 27.2 |
| The same, and a trim after every computation | 660 | 26.2 |
| `M_MMAP_THRESHOLD` 5 MiB | 652 | 29.3 |
| The last two rows together | 638 | 29.1 |
| `M_MMAP_THRESHOLD` 2 MiB with `THP_MEM_ALLOC_ENABLE=1` | 633 | 36.1 |
| `M_MMAP_THRESHOLD` 1 MiB | 625 | 44.7 |

Wrong guesses: that huge pages, MKL's buffers, fast bins or tiles that outlive their use inflate the peak. No allocator setting
reaches 600 MB in float32, so none was adopted. Not built:

- Freeing the tokenizer after use returns 11 MB, and evaluation needs it again.
- `MADV_DONTNEED` on LLVM's 70 MB of code would lower the resident set, but the pages would stay in the page cache, and the kernel
  can already reclaim them.
- Applying the codec's reflections directly would remove the matrices, but change the rounding.
- Loading the kernels without numba would save up to 124 MB, and needs ahead-of-time compilation. It is the only single change
  that is large enough.

## Decoding once
The decoded matrices are named files with a checksum, written under a lock, so a killed or concurrent start only repeats the work.
The peak did not fall: 673 MB in bfloat16, 726 MB in float32, and 665 MB in bfloat16 with one step in flight. In a process with only the model,
which peaked at 588 MB, parts of 12 MiB gave 592, tiles of half the size 586, a cache of 8 kernels 580, and `M_MMAP_THRESHOLD` of 3 MiB 580.

## Without the codec's matrices
Peak MB of a process with only a phone's computations: two visits, two steps in flight, and a trim after each computation. One run each, on busy cores. A whole phone is 35 to 55 MB higher.

| Variant | Between computations | Forward | Head | Backward | CPU, s |
| --- | --- | --- | --- | --- | --- |
| bfloat16 | 503 | 618 | 586 | 612 | 20 |
| float32 | 542 | 641 | 634 | 691 | 32 |
| float32, with the profile's reflections decoded and applied in every product | 456 | 591 | 573 | 615 | 42 |
| The same, and `M_MMAP_THRESHOLD` of 5 MiB | 457 | 555 | 546 | 594 | 40 |

Of the 542 MB, 198 are library pages (PyTorch 94, LLVM 72), 199 the heap after the imports, 29 the tokenizer, model and kernels, 88 the matrices and 28 the steps. Both changes together would cost a quarter more time and still leave a whole
phone above 600 MB, so neither was built.

## With row prediction

Four batches had given 299 MB. The dictionary fills only after about ten, so these runs have 14 to 24 batches. The shard was a **stand-in** with one block. One run each, on Zen 5.

| Change, each on top of the last | Peak, MB |
| --- | --- |
| Before (4 batches, real shard) | 302 |
| A forward pass in two parts (7 batches, real shard) | 295 |
| The backward pass in four parts and without the output and the coder, and tiles of half the size (24 batches) | 312 |
| **No further glibc arena** (20 batches) | 278 |
| The same state as row 2, with `M_MMAP_THRESHOLD` of 1 MB (10 batches) | 265, at about 1.5 times the processor time |

The last row is roughly the live memory. I took the gap for fragmentation of the computing thread's heap. `smaps` showed 56 MB in the arenas of the session's and the requests' threads, whose tops `malloc_trim` skips.
The command had always used one arena, and the library had not. It now sets that one option, which affects the whole app, but only with glibc, so on no real phone.
Smaller parts cost no time that the noise of 15% would show. A forward pass now has three.

The whole job through `run_phone_session` then peaked at **317 MB**, so the short runs had misled me. There, the threads of the download had created their arenas before the runtime set the limit.
With the limit set at the call's start, and a reference's frames parsed one at a time, the first 92 steps peaked at 284 MB, reached by step 30. That run was stopped, so epochs 3 to 5 are unmeasured with this change.

### Storage

The package (66 MB), its decoded copy (249 MB) and the references came to over 400 MB.

| Option | Saves | Outcome |
| --- | --- | --- |
| Entropy-code the embedding's decoded rows: 4.3 instead of 5.5 bits | 15 MB | Too little |
| Store only the symbols of the 30% of its rows that predict no other | About 10 MB | Too little |
| Limit `phone.reference_budget_bytes` | Any | Rejected: it buys storage with keyframes |
| **Empty a matrix's file once its decoded copy is durable** | 61 MB | Chosen, for `run_phone_session`, which owns its directory. A lost or outdated decoded file now costs its download. |

The whole job still peaked at 433 MB in a run of one phone: its references reach 2.4 kB a token, of which the first visit leaves 1.5.

## The whole job against a real shard

One run of `benchmarks.phone.background_sessions` at commit b6116c56, in `splittune-phone`, on a machine with a load of about 130 on 32 cores. The session's limit of 4,000 s killed it after 305 steps, and a second one finished. Each epoch had all 64,000 tokens.

| | Measured | Goal |
| --- | --- | --- |
| Peak resident memory, reached by step 48 | 288 MB | 300 |
| Peak storage, at the end of the fourth epoch | **428 MB**: 262 of package, 156 of references and pages, 9 of database and journal | 400 |
| Warm start with imports and checksums, five times | 1.05 to 1.20 s | 1.5 |
| The same without cached bytecode | 1.9 to 3.1 s | |
| Processor time | 16.9 minutes | |

No simple change frees 28 MB without more traffic. On paper: the pages take 21 MB, but predict the next night's messages. Four of the codec's bases in 8 bits would save 17 MB, but only with 8-bit products.
The last stored cut gradient of each batch takes about 13 MB in all, but predicts the fifth epoch's.

## Simulated phones against release 0.4.0

`benchmarks.speed.simulation_memory --seconds 130` with 32 distilgpt2 phones and 2,500 messages, alternately, on 4 cores of the same loaded machine and without cached bytecode.

| | b6116c56 | cb0ce1d |
| --- | --- | --- |
| Phones a GB with their shared model, at the peak of all processes | 21.4, 11.5, 12.6 | 14.4, 13.8, 10.2 |
| The median phone's private memory, MB | 25, 23, 22 | 33, 33, 33 |
| First phone's start, s | 40, 25, 28 | 20, 23, 15 |
| First receipt, s | 43, 30, 33 | 35, 36, 23 |

The first row varies more between runs than between releases. The first phone starts later in all three pairs.
