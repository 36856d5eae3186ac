"""Codec `calibrated`. docs/calibrated-codec.md describes the method and the formats."""
