"""Evaluation and reports of a run."""
