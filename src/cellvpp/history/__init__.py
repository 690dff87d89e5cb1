"""Stores and reads the 5-minute history, in a process of its own beside each node."""
