"""Copies a running cluster, and makes new data directories from that copy."""
