"""Stores of immutable, named objects."""
