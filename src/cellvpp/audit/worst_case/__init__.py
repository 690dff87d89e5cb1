"""Checks the worst case of the envelopes that homes hold."""
