# Where bfloat16 is safe

## Problem
bfloat16 products are 2.3 times as fast as float32 ones on Zen 5, but keep 8 bits. The question was which tensors can
take that. The test is one step on about 1,024 tokens of chat messages, with small random adapters, against float32.

## Result
Relative error of the adapter gradient, phone / shard:

| Model | bfloat16 products, float32 attention and biases | + attention in bfloat16 | + float32 attention where biases are large (chosen) |
| --- | --- | --- | --- |
| distilgpt2 | 0.7% / 0.6% | 0.7% / 0.7% | unchanged |
| pythia-1b | 1.9% / 0.8% | 2.2% / 1.0% | unchanged |
| SmolLM2-135M | 6.9% / 6.4% | 4.2% / 4.0% | unchanged |
| pythia-70m | 2.2% / 10.5% | **2,538% / 2,455%** | 1.1% / 2.6% |
| pythia-14m | 27% / 9.4% | not measured | 2.5% / 2.3% |

The residual stream, the norms and the attention scores are float32 in all three.

- **Small Pythia models.** Their query and key biases reach 66. A key has a norm of about 400, of which about 10 depends on
  the token, and the product of the norms exceeds 10^5. Rounding such keys destroys the differences that softmax sees. The
  tests on random checkpoints all passed with the middle column, so only real checkpoints showed it. A block whose
  attention input bias exceeds 16 now attends in float32; pythia-1b's largest is 7.7. The rule now
  [probes the projections](bugs/attention-probe.md).
- **Stock float32 is no reference there either.** On pythia-14m, transformers with its fused attention kernel is 15% away
  from float64. The explicit attention is 0.09% away in float32, and 2.8% with the chosen precision.
- **GPT-2's head.** Its logits share an offset of about -100, where bfloat16 has steps of 0.5. Subtracting the mean row
  from the head removes the offset and leaves softmax unchanged. The head gradient's error is then 0.4 to 1.5% on all
  five models. GPT-2's huge final-hidden dimensions, which were the expected problem, needed nothing.
- **SmolLM2's BOS row** has a 2.3% error in the final hidden state, against 0.8% in the other rows. Every sample shares the
  row, so its error does not average out within a batch.

## Evaluation is float32
Perplexity of 360 messages with no adapter and with two random ones:

| Model | float32 | bfloat16 |
| --- | --- | --- |
| distilgpt2 | 75.58, 75.59, 75.58 | 75.47, 75.43, 75.46 |
| SmolLM2-135M | 72.03, 72.07, 72.17 | 71.95, 71.52, 72.64 |

An error of 0.7% is too much beside an accuracy target of 1%, so `auto` means float32 in the evaluator. That costs 1.6 times
the evaluation time.
