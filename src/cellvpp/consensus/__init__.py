"""A sans-IO multi-group Raft core."""
