"""Deterministic simulation testing: one seed gives one grid, one cluster and its faults."""
