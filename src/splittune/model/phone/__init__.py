"""The model of a phone, in NumPy and compiled kernels. Nothing here imports torch."""
