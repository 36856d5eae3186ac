# Making a run operable from the documents alone

The method: write a client from `docs/reference/protocol.md` before reading the source, execute the guides' shell blocks
verbatim against a three-member store, and use the commands in a real terminal with empty caches. Unit tests had
found none of the following.

| Found by | Problem | Decision |
| --- | --- | --- |
| The independent client | `manifest.json` lacked every defaulted setting: msgspec omits those fields of a dataclass that it constructed. A release with a new default would have changed a running run. | The manifest is written from `dataclasses.asdict`. |
| The independent client | The document did not say that `discover` can be refused. | Documented. Otherwise the first gradient matched unsplit PEFT within 1%. |
| The backup guide | The store's URL had SQLAlchemy's form, which `pg_dump` does not accept. | A libpq URL. `admin set-store` replaces editing `server.json`. |
| The deployment guide | Three members on different loopback addresses collided, because each listens on all interfaces. | The rehearsal uses three ports. |
| A wrong `--url` | A shard whose host was not in its certificate started normally, though no phone could connect. | A TLS handshake in memory at the start. Comparing names by hand would have missed wildcards, expiry and a wrong authority. |
| A first run with an empty cache | A shard's port, chosen before the calibration, was taken when the shard started a minute later. | `simulate` keeps the port bound, without listening. Choosing it later would only have shortened the race. |
| The first report | 29 `store_unavailable` refusals in a healthy run of 24 steps, from phones that started before the shards. | The fleet starts once every shard holds a lease. The same example then had none. The cost is that its start no longer overlaps theirs. |
| A real terminal | The model's download bars and the live display overwrote each other. | The display starts at the first progress report. |

## The report

Every simulation pays for its report, so the curves use at most 7 retained versions and about 2,048 held-out tokens in
the fast precision, while the headline figures use all tokens in float32. With 781 tokens of distilgpt2 on 4 shared
cores, the curves took 8.8 s and the charts 3.0 s under a profiler. The first limit was 3,072 tokens.

Charts are matplotlib SVG images inside the page. The page has no script, so its content security policy can forbid
everything else, and users' text appears only in escaped HTML, never in a chart. A charting script was not tried.

The prompts for the suggestions are the commonest beginnings of held-out messages. Choosing those where the adapter
wins would look better and say nothing.

The default codec sends no final hidden state after a batch's first visit, so the phone cannot compute a loss then. The
first live display simply dropped the row; it now keeps the last value and says so.

## A tiny run from an existing adapter diverged

One more epoch on 3,266 tokens of the bundled example (distilgpt2, default codec) took an adapter's held-out perplexity
from 237 to 10,944. The minimum of 4,096 tokens in flight exceeded the whole plan, so four rounds applied gradients of
version 0, and the warm-up of 10% of the plan was shorter than one round. Single runs:

| Change | 1 epoch | 2 epochs |
| --- | --- | --- |
| None | 10,944 | not run |
| That minimum is at most a twelfth of the plan | 410 | 129 |
| Also, the warm-up lasts at least 5 rounds | 163 (another seed: 207) | 130 |

With the default round size, neither changes a run of more than 50,000 tokens.
