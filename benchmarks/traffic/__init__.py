"""Whole-run traffic and accuracy of every codec, from real `splittune simulate` runs."""
