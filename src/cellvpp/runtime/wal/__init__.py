"""The write-ahead log on disk."""
