"""The head of a shard's cells."""
