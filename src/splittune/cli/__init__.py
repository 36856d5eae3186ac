"""The `splittune` command."""
