# Figures for groups of users

A run can improve overall while one language gets worse, and no command could show that. Users differ in size by a factor of 100, and a
locale may have five of them, so the method matters more than the code.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The unit of sampling | The user | Tokens or messages: one user's are correlated, so the interval would be too narrow |
| The interval | The jackknife of a ratio of sums, with Student's t | The linearized variance, which the federated verdict uses: it shrinks a dominant user's own residual. A bootstrap needs a seed, and has few distinct resamples of five users. Neither was measured. |
| Per-user sums | Each sample is scored separately, inside mixed batches | One batch for each user: light users would give passes of a few tokens |
| Failing a group | A rise of over 1%, significant after Bonferroni's correction | An uncorrected interval: with ten groups at no change, up to one evaluation in five would fail |
| Pairing two runs in `compare` | `user_sums.json`, with indexes for names | Each run's own interval: differences between users dwarf those between runs |

`tests/evaluation/test_groups.py` checks the coverage with 12 log-normal users. It must lie between 89% and 99%, for a nominal 95%.
SciPy is no dependency, so the t quantile is a numerical integral, which the test compares with published tables.

## Federated groups

A minimum size for each group is not enough. If a locale consists of all light phones and one more, the difference of two figures is that phone's.
Any combination of figures is constant on a cell, which is a locale and a size. So every cell that is not empty must have the minimum size. Small locales are
merged, and a locale with a small cell is left out of the size groups. A property-based test gives each phone one bit of the token count, and checks this.

It does not cover time: two calls of `status`, with one report between them, differ by that report. The totals had this limit before.
