"""Errors, separated by whose fault they are."""


class InputError(ValueError):
    """A user's file, option or request is invalid. The message names the cause."""


class ProtocolError(Exception):
    """A peer sent a frame that is malformed or that it has no right to send."""


class SafetyError(Exception):
    """One of our own safety invariants failed. The process must stop."""
