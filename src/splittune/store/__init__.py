"""The ledger: phones, updates, rounds and adapter versions."""
