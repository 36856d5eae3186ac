"""Measurements of the phone client's state and sessions."""
