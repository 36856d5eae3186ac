"""Codec `calibrated`. docs/reference/calibrated-codec.md describes the method and the formats."""
