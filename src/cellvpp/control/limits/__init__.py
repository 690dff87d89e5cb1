"""Operator limits. The dispatcher logs the table, and every cell group logs and enforces a copy."""
