"""Checkers that watch every step of a virtual cluster, and raise `SafetyError` at once."""
