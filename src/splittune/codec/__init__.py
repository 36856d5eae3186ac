"""Compression of the tensors and adapters that cross the link."""
