# Regularization by the text for each adapter weight

## The problem

With little text, eight epochs ended 34 to 42% above two, and a second run from an export ended 20% above its start.

Figures are emulated, with exact gradients, one seed, held-out users split from the training files, and the head restricted to 6,528 tokens.
"Little" is distilgpt2 on about 25,000 tokens, or 0.17 for each weight.

## Many epochs

| Little chat, forum; 8 epochs | Perplexity |
| --- | --- |
| Before (2 epochs: 35.82, 51.35) | 50.75, 69.03 |
| A quarter of the rate, and no decay | 36.73, 53.95 |
| Decay 2 | 36.79, 53.94 |
| A at a tenth of the rate | 36.70, 53.73 |
| Whitening exponent 0.4, and decay 1.7 | 35.81, 52.56 |
| Exponent 0.4, and 0.3 times the rate and decay, except for the floor of short runs | 37.57, 54.28 |
| Exponent 0.4, and half the rate and half of decay 1.5 (**chosen**, as a rule) | 35.65, 52.22 |

**Wrong guess:** that decay may keep growing with the epochs. Where the model must move far, it erased what was learnt: the bundled example
went from 37.0 at 3 epochs to 46.9 at 10, and a tiny test model from 11.5 to 13.9 at 40. So past twice the useful epochs, a run follows the same
path in shorter steps (36.8 on the example). That cost 1% on little chat and forum, of which a longer average won back half.

| Epochs, with all rules | 1 | 2 | 3 | 8 | 16 | Before, 8 |
| --- | --- | --- | --- | --- | --- | --- |
| Little chat | 36.02 | 35.21 | 35.34 | 35.85 | 36.39 | 50.75 |
| Little forum | 54.40 | 51.08 | 51.35 | 52.37 | 53.47 | 69.03 |
| Little languages | | 61.88 | 60.07 | 59.57 | 60.38 | 68.03 |

More epochs therefore still cost a few percent. The rule also holds back models that underfit: pythia-14m on little languages ends 4% above its
unregularized 8 epochs. A count of tokens cannot tell the two cases apart; the phones' own evaluation could.

## Whitening

Exponent 0.5 alone gained 0.5 and 0.9% on little text at 3 epochs. pythia-1b (a rounded copy), 3 epochs:

| Tokens | Before | 0.6 times the rate | Exponent 0.5 | Both (forum: exponent 0.3) | Centralized Adam, one rate |
| --- | --- | --- | --- | --- | --- |
| languages, 51,000 | 35.30 | 34.85 | 34.08 | 34.48 | 33.76 |
| forum, 40,000 | 27.93 | 26.76 | | 26.42 | 27.09 |

## A second run

From 3 epochs on 281,000 tokens of forum, by the factor on the rate:

| Text of the second run | Change from its start | The rule's factor |
| --- | --- | --- |
| 14,000 new tokens | 1: +19.6%; 0.3: +1.6%; 0.12: -2.5%; 0.05: -2.6% | 0.06 |
| The same on chat | 0.3: +2.4%; 0.1: -1.4% | 0.06 |
| 187,000 new tokens | 0.3: -2.5% | 0.21 |
| The first run's own text | 0.3: +3.3%; 0.1: +1.9%; 0.3 with decay 0.15: +1.3% | 0.25 |

The last row remains a fault of any rule by counts: the server cannot know that text is not new. The root, and the 30 tokens for each weight at
which the rate is full, are a fit through the first three rows. No larger second run was measured.
