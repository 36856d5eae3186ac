# A server trained with an edited manifest (K9)

A reviewer (a model) noticed that no process compared `phone/manifest.json` with the copy in the store. An aggregator with an edited or stale
file would use another learning rate or epsilon, and `export` would state that epsilon.

`RunDirectory.open_ledger` now passes the manifest to the ledger, which compares it in its first transaction that finds the run. So every
command checks it, also a server that started during an outage. It costs one read at the start.

Tests: `test_edited_manifest_is_refused` and `test_server_with_an_edited_manifest_exits`.
