"""Compares settlement with a twin run: the same plant and weather, without any dispatch."""
