"""Messages between phones and shards, and their binary encoding."""
