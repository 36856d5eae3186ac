# Own transformer blocks, without padding and without autograd

## Problem
A phone needs two blocks, the embedding and the head of a checkpoint, and thousands of simulated phones share one
machine. Importing transformers and PEFT takes 5 to 8 s, their models load every block, and they pad. On typed
messages, batches of 8 padded samples are 40% padding (`benchmarks/centralized.py`, `padding_share`).

## Decision
GPT-2, GPT-NeoX and Llama blocks are written once, directly on safetensors weights. Every other family or variant is
refused by name. Tests compare a split step's gradients with unsplit transformers and PEFT.

The first version (commit `c730196`) used autograd, `F.linear` and `scaled_dot_product_attention`. It reached 40 to 55%
of the core's best matrix rate on a shard. The profile of a distilgpt2 step showed 67 to 72% matrix products, which
themselves ran well below the best rate, 11% type conversions, 4 to 7% attention and 4 to 5% exponentials.

## What each change gains
One shard step of about 1,024 tokens on one core of a busy 32-core AMD EPYC (Zen 5). The variants ran alternately in one
process; figures are median CPU milliseconds. Two copies of the same variant differed by up to 15%.

| Change | pythia-1b | distilgpt2 | SmolLM2-135M | load-test model |
| --- | --- | --- | --- | --- |
| Blocks: first version | 14,515 | 914 | 2,871 | 17.8 |
| + explicit backward, bfloat16 intermediates, fused bias, batched attention | 10,756 | 717 | 2,042 | 12.4 |
| + prepacked weights (two copies measured) | 9,300, 9,535 | 666, 603 | 2,417, 2,067 | 13.0, 12.7 |
| Head: first version | 1,878 | 1,001 | 623 | 4.0 |
| + one in-place softmax, padded vocabulary, larger chunks | 1,521 | 810 | 491 | 1.9 |
| + prepacked weights (two copies measured) | 1,300, 1,311 | 729, 688 | 473, 449 | 1.9, 1.9 |

In float32, calling oneDNN instead of MKL took distilgpt2's blocks from 2,243 to about 1,050 ms and its head from 2,828 to
1,120 ms. This matters for evaluation, and on processors without bfloat16.

### Matrix layouts
GFLOP/s of a 1024 x 2048 x 8192 bfloat16 product, median of 9:

| Form | Rate |
| --- | --- |
| prepacked weight | 264 |
| `x @ W.T` (forward without packing) | 248 |
| `g @ W` (backward without packing) | 220 |
| activations transposed, weight as the left operand, forward / backward | 225 to 239 / 201 to 210 |
| pack on every call | 190 |

A packed matrix serves one direction only, so packing doubles the weights. Shards pack (3.2 GB at 1B). A phone packs only
if its download is at most 256 MiB; at 1B it would need 400 MB more for about a tenth more speed.

### Attention
Samples are packed into bins about as wide as the longest one, each with a copy of the BOS row. Milliseconds for forward
and backward of one block:

| Bins x heads x width x head size | Flash kernel, float32 | Flash kernel, bfloat16 | Explicit products (sum of the kernels) |
| --- | --- | --- | --- |
| 8 x 8 x 128 x 256 | 74 | 82 | 27 |
| 8 x 12 x 128 x 64 | 32 | 58 | 16 |
| 22 x 12 x 48 x 64 | 20 | 64 | 12 |

The wrong guess was that the fused kernel would win. At 128 positions the score matrices are small anyway, and the kernel
does not reach oneDNN's bfloat16 rate on this processor. The explicit form also needs no device-specific backward.

## Scaled rotary embeddings
Llama 3.1 and later were refused, although Llama-3.2-1B is the likeliest 1B model. `llama3` and `linear` scaling only change
a fixed table of frequencies, which is now computed once from `config.json`. `dynamic` needs no code: it changes nothing up
to `max_position_embeddings`, and longer samples are refused. `yarn` and `longrope` also scale the attention scores and have
several more parameters, so they stay refused.

The real weights were not available. With random weights in the full Llama-3.2-1B configuration and samples of 128 and 12
tokens, a float32 split step's gradient is within 9e-6 of unsplit transformers and PEFT. Ignoring the scaling, because
samples are far shorter than the original context of 8,192 tokens, would put it 4.5% off. Random weights say nothing about
bfloat16's error ([model-precision.md](model-precision.md)), the codec's ratio or the training defaults on the real model.

## Tried and dropped
| Idea | Result |
| --- | --- |
| glibc tuning (`M_TRIM_THRESHOLD`, `M_TOP_PAD`, `M_MMAP_THRESHOLD`) | Page faults are 1 to 4% of a shard's time once intermediates are bfloat16; the tuning saved about 1%. Not worth a process-wide setting. |
| Huge pages for the heap | No gain above the noise on a shard. `THP_MEM_ALLOC_ENABLE=1` cut the system time of a distilgpt2 phone that trims its heap after each step from 13% to 9%. |
| Adding LoRA's output inside the frozen product (oneDNN binary post-op) | 20 ms more for each 2048 x 6144 product, against about 3 ms for `addmm_`. |
| Running the whole model in the binned layout, with no gather | Not built: the BOS copies and the slack would add an estimated 5% to every product, and the gathers cost 1%. |
| Flushing denormals | No measurable gain on these inputs, pythia-70m included. It stays, because it is free and an earlier prototype slowed 3x during training. |

## Remaining distance
Frozen products are 89% of a pythia-1b shard step, 83% of distilgpt2's, 74% of SmolLM2's and 30% of the load-test model's.
What is left: the head's exponentials and sums (about 5% on distilgpt2), float32 scores through MKL (2 to 6%), and many small
elementwise passes on SmolLM2. [system-speed.md](system-speed.md) has the later changes to the head and to GELU.
Removing them needs fused kernels, which would be a second implementation beside the CUDA path.

On the load-test model an operation takes tens of microseconds, and threads queue for the GIL between operations. One
process ran 57,000 tokens/s with one worker, 84,000 with two and 67,000 with four. Such a model needs one shard process for
each core.

## CUDA
No GPU was available. The passes were only traced on PyTorch's `meta` device, where no operation mixed devices. Transfers
use pinned memory and a blocking event so that a waiting worker leaves its core to the codec; that gain is unmeasured. CUDA
graphs were not built: a step needs an estimated 5 ms of GPU time and 590 ms of codec time on the host. Moving the
codec's basis products to the GPU comes first, and would remove about half of that.
