"""What a shard's batteries would store and do without a dispatch."""
