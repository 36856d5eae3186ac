"""Benchmarks of the phone package (docs/embedding/phone-package.md)."""
