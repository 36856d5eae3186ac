"""Settings, one module per subsystem. Nothing here imports torch."""
