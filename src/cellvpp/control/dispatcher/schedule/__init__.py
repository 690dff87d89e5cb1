"""Blocks: the schedule that a desk logs ahead, its targets, and the part of polled homes."""
