# Running 40,000 phones

The problem: one complete run at the target size, with phones as real processes, on about 200 virtual cores.
Current figures are in docs/capacity.md. Machines differed in speed by up to 2.7 times, so a comparison below is
within one machine unless it says otherwise.

## Making the run affordable

The run is 675,000 steps. The first estimate, from a 64-wide model of 4 blocks, was 130 ms of shard time and 110 ms of
phone time a step, with 41 MB of private memory a phone.

| Change | Effect |
| --- | --- |
| A model 32 wide, of 3 blocks, with 2,048 tokens | 17 tokens a message instead of 20; shard 128 to 99 ms a step, phone 76 to 56 ms |
| The fleet's parent runs one step before it forks | 24 MB private a phone instead of 41 MB (not separated from the smaller model) |
| Each shard process pinned to one core | 148 to 114 ms a step |
| glibc trimming turned off in the shard | 148 to 137 ms alone, nothing once pinned. Not kept. |
| One malloc arena in the phones | 4% less memory, on another machine. Not kept. |
| Explicit backward passes (journal/model-implementation.md) and the sync frame cache, together | 85 to 65 ms a step. Encoding sync frames had been 9% of the profile. |

A shard has about ten threads that pass the GIL around. Unpinned, each handover wakes another virtual core, which is
the probable reason for the gain from pinning.

What remains is flat: the model is a quarter of a shard's time, and no codec or store function has more than a tenth.

## What broke

| Symptom | Cause | Fix |
| --- | --- | --- |
| 20 s after a wave of 400 phones, a shard was nearly idle for 25 s while phones slept on hints of up to 97 s | TLS handshakes and cold memory made the first steps take 8 s, and Little's law turned that into a tenth of the true rate | A hint is at most 8 s, or the age of the overload if that is longer. With 63 to 78 phones a shard, p99 fell from 52 s to 17 to 34 s (on a shard that had also become faster), and refusals stayed at 1.5 a step. |
| One fleet in three ignored SIGTERM | The signal arrived in an at-fork hook of `logging`, where Python discards exceptions | Signals are blocked around the fork. |
| A stopped fleet reported "No such process" | The signal arrived between reaping a child and forgetting it | A missing child is not an error. |

The discrete-event simulation in journal/admission.md could not show the first one, because its steps are as fast
in the first second as later.

## Wrong guesses

- The ledger's locks were expected to limit scaling. They did not: per shard, 64 shards were as fast as 4. The primary's
  processor time is the limit, at about 4 of 6 cores.
- `py-spy --native` pauses the process that it samples. On a shard under a wave it caused the collapse that it was
  meant to explain: 226 steps in 90 s, against 670 on the shard beside it. `--nonblocking` did not.
- A keyframe budget of 12 MB/s was chosen so that it would bind after the loss of a shard. It refused only 791 of
  675,000 steps: moved phones wait in the same queue as all others, so their keyframes cannot arrive as a burst.

## Goodput at 10 times the load

On the load-test model, 80 phones were compared with 8 four times. With 500 messages a phone in both, 80 phones kept 94% and,
on another machine and a later commit, 82%; but the 8-phone runs lasted under 9 s. With 2,500 messages for the 8 phones, they kept 84% and 86%.
The shard was fully busy in every run, so the loss is work and not idle time: refusals, joins, and the small last batches
of small phones. They were not separated.

## Left as it is

The first two were changed later ([admission.md](admission.md#queue-positions)).

- Under overload a step is refused 1.5 to 1.8 times. One refusal gives the step its turn; the rest are mostly attempts
  to pipeline a second step. Each costs under 400 bytes, which matters only on the load-test model.
- A phone whose shard is lost joins the back of another shard's queue. Giving it priority would shorten its wait under
  overload, but only at the cost of other phones, and a client could claim it falsely.
- The last 3 of the run's 17 minutes belong to a few large phones on 3G. `splittune admin finish` ends such a tail.
