"""Checks on a live cluster that the history stays complete through faults and read load."""
