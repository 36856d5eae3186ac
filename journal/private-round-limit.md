# A limit on a private run's rounds

## The problem

Every round of a private run adds the full noise, so its accuracy depends on having about `round_count` rounds. [Two causes gave several times as many](bugs/private-round-count.md):
no plan from which to size the rounds, and waves of phones that do not overlap. Epsilon was never affected.

## Options

| Option | Result |
| --- | --- |
| Warn without a plan | The run is still wrong. `init` now refuses it, which removes the first cause. |
| Resize the rounds from what remains | Tried before: 126 rounds instead of 143 to 151, and a worse perplexity |
| Keep a round open for phones that have not enrolled | It stops the present phones, for good if no more come |
| Several steps of a phone in a round | It raises the sensitivity, and so the noise |
| **Stop the run at a limit, and say so** | Chosen. It does not make such a run accurate. It bounds the noise, and tells the operator why phones did not finish. |

## The limit

It is twice the planned rounds. Exactly `round_count` would cut every run short, since the last phones cannot fill their rounds. Five waves took 143 and 151 rounds for 100 in the earlier
measurements, and so stay within it. The factor was not tuned, and the accuracy of a run that stops at the limit was not measured. Such a run has no cool-down.

A limit that refused the round itself would lose acknowledged updates. So the ledger drains the run in the commit that brings a stream to one round below the limit. No update is accepted afterwards, and
one last round claims those that are saved.

## Earlier runs

A run of an earlier release has no limit, since it may already be past one. The setting `use_planned_token_count` only marked plans of 0.3.0, [which counted too many tokens](bugs/private-rounds-after-upgrade.md).
It is deleted, and such a plan is ignored: the early rounds of that run can be half as large as they were.
