"""Simulated homes, weather, physics and faults, in real or virtual time."""
