"""Checks of a run against the system's promises."""
