# A flipped outlier is only clipped

Found by an independent tester (a model). It is open, and is a regression of [the fix for minority languages](bug-minority-language.md).

With pythia-14m and the default codec, 8 honest phones with 60 messages each finished. Then one with 120 messages multiplied its head gradient by -1.
Its rows and its estimated loss pass `is_gradient_plausible`, so its weights were 0.6 to 1, against 0.04 to 0.2 before that fix. Held-out perplexity
in real runs, before / after, was 81.7 / 98.9, 78.2 / 93.8, 71.0 / 73.5 and 73.4 / 86.2 for four seeds. With the factor 1, the second pair was
78.5 / 77.6. One pair with 49 honest phones and 30 messages on every phone gave 66.9 / 68.0. One pair in which the flipped phone trained among the
others was not worse. With distilgpt2, the flipped phone's weights stayed below 0.005 in two pairs. `test_flipped_outlier_is_discarded` is expected
to fail.

The size of the harm is noisy. In one pair with pythia-70m, both rules gave the flipped phone weights of 0.8 to 1, and the runs still ended at
76.7 / 90.3.
