# A secret that was typed in every run could be decoded (K1)

A developer (a model) found it with 12 chained simulations: 1 of 48 secrets was decoded, and exposure grew from 2.5 to 5.5 bits
([memorization.md](../memorization.md#successive-runs)). Each run counted copies anew, because closing a run erases the counts.

## Fix

No option without stored state also covered a secret that is typed once a month. So the phone keeps a Bloom filter with one hash function
and one entry for each label. Its key comes with `join`, and `init --after` keeps the key's seed.

- **It starts with one bit in eight set at random.** An empty filter would have almost no false hits, and so be as readable as the counts.
- **It never grows.** A doubled copy would show each later entry as a difference between its halves.
- **A first attempt forgot shared phrases.** Each message of an earlier run became one long marked phrase, whose total loss exceeded 4 nats. With 100
  phones, a second run decoded 0 of 6 phrases of the first, although all phones still typed them. Now each run trains on one copy of
  a label whose own loss is at most 1.5 nats, and decoded 6 of 6, and all 6 new ones.
- **Only trained text enters it.** A batch holds its hashes until the run closes or it loses a message. Adding them at once would have
  discarded the text that an app passes again because a paused run never trained on it. If a phone never learns of any saved step of a batch, its phrases get one more copy.

Tests: `tests/phone/test_phrase_filter.py` and `test_known_label_of_an_earlier_run_is_trained_between_unknown_ones`.

## Costs

- **The promise of erasure is narrower.** A closed run leaves the filter until withdrawal, and with its key it confirms a guess.
  That trades a leak to every keyboard for a trace on the user's own disk. It is open: `test_filter_and_its_key_do_not_confirm_a_guess` is expected to fail.
- At least 256 KB in each snapshot, and 18 bytes in each reply to `join`.
- In later runs, at least an eighth of new labels is trained only if its loss is low.
- Later runs [stop learning shared phrases](later-runs-mask-shared-phrases.md) that the model does not yet predict: 1% to 8% of perplexity after six runs with 16 phones.
- Chains by `--initial-adapter` have new phones, and so still add up their copies.
