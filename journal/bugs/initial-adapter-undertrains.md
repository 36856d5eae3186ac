# A run from an initial adapter ended far worse than one from the base model

**Found by** a model's review of 72c04c1f. From a chat adapter, pythia-14m ended a run on `forum` 24% above a run from the base model. With few active phones, the exported average also lagged 4 to 6% behind the last version.

**Cause.** The rate was `sqrt(tokens a weight / 30)` of the ordinary one, whatever the adapter knew. That was [fitted to similar text](../regularization.md#a-second-run).

## No fixed rate serves both
Emulations of pythia-14m without a codec, 3 epochs, one seed. The second runs have 13,000 to 24,000 tokens an epoch. Cells are the change from the better of the run's start and a run from the base model, in percent, steered and then unsteered.

| First text, second text | The old rule, about 0.07 | 0.3 | 0.6 | 1, with decay | **The estimate** |
| --- | --- | --- | --- | --- | --- |
| Little chat, `forum` | +22.7, +23.5 | +7.1, +6.7 | +0.2, +2.0 | -2.7, -2.1 | +0.1, -1.9 |
| Much chat, `forum` | +16.0, +16.6 | +4.7, +4.6 | -0.2, +1.1 | -2.9, -2.1 | -3.3, **+2.0** |
| `forum`, chat | +12.0, +9.0 | +1.0, -2.6 | -0.6, -3.2 | -3.6, -2.4 | -1.9, -3.9 |
| `forum`, `languages` | +16.7, +14.0 | +6.6, +2.9 | +0.9, -0.8 | -2.3, -3.8 | -1.4, -2.1 |
| Little chat, other chat | +1.1, -2.1 | -2.8, -6.0 | -3.0, -5.5 | -4.4, -5.7 | -1.0, -2.5 |
| Much chat, other chat | -0.5, +0.2 | +0.9, +2.9 | +3.8, +8.3 | +5.6, +9.8 | -0.5, +0.2 |
| `forum`, other `forum` | -0.8, -0.3 | -0.1, +1.6 | +2.8, +6.1 | +4.4, +10.9 | -0.7, -0.2 |
| Little chat, the same text | +0.6, -0.3 | +4.9, +1.8 | | +2.5, +3.5 | +0.4, -0.1 |

## Signals that were tried
| Signal | Result |
| --- | --- |
| The text that the adapter has seen | Not built. Rows 1 and 8 have the same adapter, and need opposite rates. |
| The cosine between a gradient and the momentum | 0.45 to 0.75 on other text, and at most 0.14 on similar text. Not built, since it grows with a round's size. |
| The peak of the steps' summed gain on the following rounds | Right in steered runs. Unsteered, `forum` on `forum` ended at +4.7%: a small phone's batches return within a few rounds, so memorizing them counts as a gain. |
| That gain over 1 plus the staleness | The wrong guess was that stale gradients caused this. The same text still ended at +3.0%. |
| That gain in the first epoch only | Harmless, but an unsteered run's first epoch is a few rounds, so row 1 stayed at +20.6%. |
| The loss's slope along the weights, in the first six rounds | At least 0.5 nats in the shard stream on other text, and about 0 on similar text, in both orders. It misses an adapter that is merely undertrained. |

**Fix.** `training/adapter_fit.py` adds the last two. At 0.1 nats, a stream has the rate and the decay of a run from the base model. It stores three more scalars, and a run from the base model computes the same weights as before.

The constants were chosen on the table's runs. distilgpt2 then ended at -0.1% and -0.8% on other text, where the old rate had +20.1%, and at -1.3% on similar text.
**On its own text, it ended at +7.8%, against +4.2% with the old rate.** A negative slope therefore discounts the gain, which gave +2.7%. Of the table's last column, only row 1 unsteered and row 5 steered ran with that discount.

The review's reproducers now give +0.7% against the base model's run, and an export 0.3% below the last version. Both preceded the discount.

## Still open
- The same text on phones with new state, and one unsteered case above, miss the limit of 1%.
- **The fix has its own bug**, which a model as tester found. If phones come one at a time, and the first writes another language, its rounds set the full rate for good. A run of 19,000 tokens then ended 3.2 to 4.9% above its start
  (4 of 4), where the old rule gained 1.2%. At 47,000 tokens the higher rate helped. No repair was tried. The fix stays, since the old bug cost 9 to 37%.
- A private run keeps the old rule, since its noise would pass for a bad fit. Neither that nor a data-rich run was measured.

**Tests.** `tests/training/test_initial_adapter.py`. Without the fix, its two emulations end 76% and 93% above the base model's run.
