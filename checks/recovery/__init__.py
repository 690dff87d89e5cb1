"""Checks of `cellvpp recover` on a live cluster."""
