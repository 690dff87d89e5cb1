"""Each resource's 5-minute table: `sampler` logs its energy, and `table` keeps and reads it."""
