"""The cellvpp command."""
