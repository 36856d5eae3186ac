# A private run with gradual arrivals had several times its `round_count`

This describes release 0.4.0. A private run now needs a plan, and has [a limit on its rounds](../private-round-limit.md).

**Found by** two independent testers (models): 70 rounds for 20, and 240 for 100, although `--planned-tokens` was exact.

**Cause.** The round size came from the estimate of the run's length, which caps the hint at twice the plans that phones have reported.

**Fix.** A private run sizes its rounds from the whole hint, until its cool-down. `simulate` no longer counts tokens past a phone's
privacy limit in its own hint.

**Cost.** A hint that is too high now gives fewer rounds, and those that do not fill wait for the idle timeout.

**Still open.** Without a hint, nothing tells the run how many phones will come. And a phone trains one step in each round, so waves of
phones that do not overlap each need as many rounds as their largest phone has steps. Gradual arrivals are such waves, so a
larger round size does not help them either: it only makes phones wait for the idle timeout. Fewer rounds need one of two things. A round
could stay open for phones that have not enrolled, which stops the present ones, for good if no more come. Or it could hold several steps of
a phone, which raises its sensitivity, and so needs more noise for the same epsilon.

**Failed attempt.** The aggregator divided the remaining tokens by the remaining rounds, up to twice the planned size. Five waves of phones with
about 24 steps, at epsilon 1000, then took 126 rounds for 100, instead of 143 and 151. Perplexity was 116.1 instead of 114.4 (one pair), so the rule was dropped.
The first four waves take 97 to 99 rounds under both rules. Their rounds do not fill, and the learning rate already falls with a round's missing tokens.

**Tests.** `test_private_run_with_gradual_arrivals_has_round_count_rounds`, and an expected failure without the hint.
