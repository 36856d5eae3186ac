# Removing redundancy from a keyframe

## Problem
The first visit of a batch was 70% of the prototype's traffic: 2.3 bits a value for the cut activation and 1.8 for the head
gradient. The prototype decorrelated the columns and treated rows as independent, though most tokens repeat within a batch.

## Each idea by itself
Bits a value at equal weighted noise, packed samples (`python -m experiments.keyframe_ideas --pack` at commit 925b52a). The activation is at
0.02 nats and the gradient at 20% unbiased noise. The regressions were fitted on other users of the same corpus, which a real
profile may not do.

| Variant | distilgpt2 | SmolLM2-135M |
| --- | --- | --- |
| **Cut activation, as chosen** | 0.97 | 1.25 |
| without row rotations | 1.35 | 1.95 |
| without the basis (equal unweighted error) | 1.18 | 1.31 |
| without either | 2.18 | 2.39 |
| minus the mean of each position | 0.97 | 1.29 |
| minus a regression on the previous decoded row | 0.90 | 1.41 |
| **Head gradient, as chosen** | 0.79 | 0.86 |
| without row rotations | 1.15 | 1.23 |
| minus a regression on the next decoded activation row | 0.85 | 0.91 |
| that regression, without row rotations | 0.99 | 1.06 |

## Row rotations, not prediction
The obvious tool for repeated rows is prediction from earlier decoded rows, as in video. I did not build it, for two reasons.
An unbiased coder pays 0.5 bit even for an exact repeat, because it must undo its reference's noise. And rows that are referenced
often need a separate rule for their precision. An orthonormal transform across the rows has neither problem. A full one is
too large to send, so the encoder builds it from greedy rotations of two rows (the sparse matrix transform of Cao and Bouman), at 25
bits each. A batch of 1,024 rows takes 800 to 1,600 of them. The cut gradient's rate is too low for them to pay: 0.213 bit without their own cost, against 0.215.

My first search set a rotated pair's correlation to zero, though the rounded angle leaves some. The Gram matrix became indefinite,
and on exact repeats the search made the frame larger. Real text hid this; a synthetic test found it.

## Wrong guess: regression between tensors
I expected the next activation row to predict the head gradient, since both follow from the same token. It removes half of the
energy, but from a few directions. It also adds the activation's noise and context to rows that were nearly equal, so it costs the
rotations more than it saves. Adding the final hidden state as a regressor changed the rate by under 2%.

A low-rank layer before the dense one did not help a keyframe either, even after training had moved the activations: 1.06 bits at
rank 4 and 1.09 at rank 12, against 1.04.

## The BOS row
At 16 bits it would cost 0.016 bit a value in each of 12 frames of a five-epoch run, 4% of the total. It is instead an ordinary row
with its own mean and a calibrated weight, which is 12 for distilgpt2's activation and 59 for SmolLM2's.

## Sensitivity weighting
A floor is added to the calibrated sensitivity of every direction, in multiples of the median.

| Tensor | Measure | Floor 0.1 | 0.5 to 1 | 4 | 20 to 30 |
| --- | --- | --- | --- | --- | --- |
| Cut gradient, distilgpt2 | bits × noise energy in the adapter gradient | 0.29 | 0.23 | 0.23 | 0.23 |
| Cut gradient, pythia-1b | the same | 0.28 | 0.26 | 0.20 | 0.18 |
| Head gradient, distilgpt2 | bits, noise energy | 0.87, 0.039 | 0.91, 0.035 | 1.02, 0.030 | 1.04, 0.025 |
| Head gradient, pythia-1b | the same | 0.80, 0.053 | 0.82, 0.047 | 0.90, 0.041 | 0.91, 0.037 |
| Cut activation, distilgpt2 | rise of perplexity at equal bits, one seed | | 0.9% | 0.5% | |

Each gradient cell is one or two batches. I expected weighting the cut gradient by what the adapters can move to matter
most. It is the reverse: trusting the calibration hurts, because training moves the directions. Only the few most sensitive
directions deserve their weight. The floors are 4 for the activation, 2 for the head gradient and 8 for the cut gradient.

## Text unlike the calibration
One small batch each, distilgpt2, bits a value. The SMS and foreign messages are model-written. The error of the activation stayed
at 0.17 in all three, so the rate adapts and the precision does not.

| Text | Cut activation | Head gradient |
| --- | --- | --- |
| English chat | 1.13 | 0.86 |
| SMS spelling with emoji | 1.36 | 1.39 |
| 13 other languages | 1.41 | 1.55 |

## Distance from the limit
An ideal Gaussian quantizer on the same blocks, with free side information, would need 0.83 bit for distilgpt2's activation and
0.68 for its head gradient; on SmolLM2, 1.08 and 0.73. The codec is 16% to 18% above that: 11% from the trellis and the rest from
rotations, classes and gains. This limit holds for our model of the variances, not for the tensors.

The true limit is far lower. Given the public weights, all four tensors are functions of the text, which has about 5 bits a token,
or 0.006 bit a value. A codec that approached it would be sending the text.

## Rejected under the privacy rule, without measurement
- Coding a row against the embedding of its token, or against any other table indexed by the vocabulary.
- Subtracting `softmax(h Wᵀ) W` before coding the head gradient. What remains is the label's row of the head, a function of the
  label alone. The same holds in effect for sending no final hidden state, so `final_hidden_noise` is at most 0.7.
- Letting the shard invert the phone's blocks, to recompute the activation under new adapters.

Prediction from a phone's other batches is allowed, but was not built: losing one reference would invalidate others.

## Prediction from earlier batches, measured
Coding a phone's batches as one gives an estimate of the gain. Bytes a token of the activation and of the head gradient, for three phones of 6,000 to 8,200 tokens, distilgpt2:

| Tokens coded together | Chat | Forum | Languages |
| --- | --- | --- | --- |
| 1,024 | 122, 106 | 151, 131 | 127, 128 |
| 2,048 | 110, 93 | 141, 116 | 114, 110 |
| 4,096 | 96, 81 | 128, 101 | 101, 93 |
| 8,192 | 84, 72 | 116, 89 | |

So groups of eight batches would save about 30% of these two keyframes, or 12% of a three-epoch run. It is the largest known gain that is left, and it was not built.
A phone has up to eight steps in flight, so their predecessors are often unsaved. Every later visit would decode the whole group on both sides, and one deleted message or
lost file would invalidate it. A larger `batch_token_count` gives the same gain, for more memory on the phone and fewer phones in a round.

A regression of the cut gradient on the head gradient removes only 13% of its energy.

## The rotation search in bfloat16
A head gradient at 2.5% noise took 481 bytes a token, where 156 at 10% predicted at most 370. The rounded Gram matrix was indefinite, and the search ended after 25 rotations instead of 2,285
(at 5%: 615 instead of 1,790). The product is now float32.

## Row classes for bands of columns
One factor for each row assumes that all rows have the same spectrum. Ideal bytes a token with side information, one recorded batch each:

| Variance model | pythia-1b activation at 0.05 nats, 0.01 | Its head gradient | distilgpt2 head gradient |
| --- | --- | --- | --- |
| Row times column | 84.1, 275.8 | 161.3 | 170.7 |
| 4 clusters of rows, each with its own blocks | 84.4, 275.8 | 155.7 | 172.3 |
| 16 clusters, sorted together | 80.1, 271.7 | 150.8 | 162.5 |
| 2 bands | 80.7, 271.7 | 154.4 | 164.0 |
| **5 bands whose ends double** | 79.5, 269.7 | 150.7 | 162.8 |
| 16 equal bands | 80.9, 270.5 | 151.5 | 164.5 |

Separate clusters lose because each adds a block of very unequal variances. The same effect cost a batch of 176 rows 5% at a block size of 4,096, so the encoder now chooses the size.
Bands cost the cut gradient 2%, so it has none. What remains has a kurtosis of 2.8 to 3.3, so a model for each entry has little left to gain. Twice as many rotations gain under 1%.

## Larger batches instead of prediction
pythia-1b, one chat user, the base model. Bytes a token of the activation at its final target, and of the head gradient:

| Method | Activation | Head gradient |
| --- | --- | --- |
| Batches of 1,024 tokens | 274 | 165 |
| 2,048 | 247 | 144 |
| **4,096** | 219 | 124 |
| 8,192 | 189 | 104 |
| Up to four decoded rows of one earlier batch as predictors (ideal rates) | -11% | -15% |
| The same from five earlier batches | -23% | -34% |

Prediction gains about as much as a batch of 4,096 to 8,192 tokens. But a residual holds traces of its predictors, so deleting a message would have to erase the keys of all dependent batches, and each visit would decode
six references. Rotations now span 4,352 rows instead. At 8,192 the search triples the time.

## The activation's rate when its norm falls
The error bound is relative to a sample, but the code was of the sample minus the calibrated mean, or minus its reference. A shrinking sample cancelled those ever more precisely, and then fell back to 16 bits:
27,100 bytes instead of 3,700 in a test. A sample below a quarter of the mean's norm now omits the mean, and one below a quarter of its residual's gets a keyframe. The test stays under 1.6 times, down to a scale of 10^-19.
