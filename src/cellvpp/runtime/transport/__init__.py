"""Framed, authenticated connections between processes."""
