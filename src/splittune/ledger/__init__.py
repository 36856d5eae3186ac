"""The ledger: a state machine on the commit log (docs/reference/ledger.md)."""
