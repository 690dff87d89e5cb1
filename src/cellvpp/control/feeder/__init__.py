"""The head of a shard's feeders."""
