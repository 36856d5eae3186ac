# Old long messages count as partly new after `max_sample_tokens` changes

**Fixed in 0.5.0:** see [phone-database.md](../phone-database.md). The rest describes 0.4.0.

Found by an independent tester (a model). It is open.

After a run with 128, `init --after` with 256 or 96 on the same text gave 51 of 54 steps weights of 0.06 to 0.19, instead of 0.005. Held-out perplexity
did not get worse. The phrase filter's contexts end where a long message was divided, and a phone knows only the current length.

No fix was attempted. The phone would have to keep the lengths of earlier runs, and look up each phrase once for each.
`test_old_long_messages_are_weighted_down_after_a_change_of_the_sample_length` is expected to fail.
