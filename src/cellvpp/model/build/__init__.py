"""Compiles a network into coefficients, margins and defaults."""
