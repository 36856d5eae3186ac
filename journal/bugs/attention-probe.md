# Three unchecked assumptions (K23)

A reviewer (a model) found all three by reading. Each was reproduced in a test before its fix.

| Bug and cause | Fix | Test |
| --- | --- | --- |
| Attention fell back to float32 only for a large bias of its projection. The same constant from the weights and the norm's bias stayed in bfloat16, and gave wrong gradients. | Each block projects 16 random normalized rows when it loads, and falls back if a column's mean magnitude exceeds 16. | `test_large_key_bias_keeps_bfloat16_accurate` |
| An export lost the chat template if the Hub cache had no listing of the commit, since the client then accepts any snapshot. | Without a listing, the export asks the Hub, which writes one. Offline, it warns. | `test_export_downloads_the_missing_chat_template` |
| aiohttp ignores a certificate's fingerprint on an `http://` URL, so such a lease got the token and the sums in the clear. | The shard treats that aggregator as unavailable, and follows no redirect. | `test_lease_without_tls_gets_no_request` |

The probe's largest values are 5.9 for distilgpt2, 7.1 for gpt2, 5.2 for SmolLM2-135M-Instruct and 10.8 for pythia-1b. Each block of
pythia-70m has at least 20. So no block of these models changes its precision. The probe costs one small product for each block at the start.
It cannot see a large key that only a direction of real hidden states produces.
