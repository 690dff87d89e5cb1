"""Starting, tuning and supervising operating system processes."""
