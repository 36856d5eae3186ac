"""Simulated phones and a whole cluster on one machine."""
