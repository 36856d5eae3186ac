"""Fault campaigns against the commit log, on real store and aggregator processes."""
