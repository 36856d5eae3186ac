# Six more families, and exports that work as people use them

## Our blocks or transformers' layers

Every current 1B family but Llama was refused. Using transformers' own layers would make each new family nearly free, so we
timed them on our linear back end: `python -m experiments.transformers_blocks HuggingFaceTB/SmolLM2-135M`. Seconds for the
shard's forward and backward pass on one thread in bfloat16, the least of three, on a busy 32-core AMD EPYC (Zen 5):

| Samples | Our blocks, two measurements | transformers and PEFT | The same with `torch.compile` | Its first call |
| --- | --- | --- | --- | --- |
| 8 of 128 tokens | 2.05, 2.21 | 3.07 | 3.51 | 125 |
| 78 of 13 tokens | 1.73, 1.62 | 4.17 | 3.47 | 106 |

Equal lengths favour transformers, since real batches would need padding. Compilation was for static shapes, and every batch has
another shape; dynamic shapes were not timed. The gap should be smaller on wide models, where products dominate, and was not
measured there. Our blocks stay: they are 1.5 to 2 times as fast here, and a phone then needs neither transformers nor a compiler.

The six families needed five additions: norms on queries and keys, norms after the attention and the MLP, rotary frequencies for
each block, and scales on the embedding and the scores. Sliding windows are not implemented. Samples have 128 tokens by default,
so limiting them to the window is exact.

Adapters on the attention inputs remain one stacked pair of products. Each other target wraps its frozen product for one pass.

Gemma's bfloat16 gradients first differed by 5 to 8% from the reference. The fault was the test's checkpoint: Gemma adds 1 to its
norms' weights, so weights near 1 made the scores four times too large.

## BOS in exports

Training prepends BOS, and the stock tokenizers of GPT-2, Pythia and SmolLM2 do not. The demo's adapter had a perplexity of 105
without it and 29 with it. Training without BOS was rejected, since a keyboard must also predict a message's first word. So the
export's tokenizer adds it.

That broke llama.cpp's converter for merged models. It identifies the pre-tokenizer by a hash of encoded text, special tokens
included, and refuses an unknown hash. No directory can satisfy both runtimes. The default serves transformers, where a missing BOS
would be silent, and `--llama-cpp` serves the converter.

We expected `add_bos_token` in `tokenizer_config.json` to reach the GGUF file. The converter reads it, but then resets it for any
Llama model with 49,152 tokens, which includes SmolLM2: 35 of 110 choices agreed with PEFT. With `--override-kv`, all 110 do.

## Exports in llama.cpp

Next-token choices that equal PEFT's, for SmolLM2-135M trained on the bundled example, in float32 with llama.cpp build 9222
(`python -m benchmarks.runtimes.llama_cpp`):

| Adapter | Merged | Adapter without `--override-kv` | Base model |
| --- | --- | --- | --- |
| 110 of 110 | 110 of 110 | 35 of 110 | 12 of 110 |
