"""Integrates a shard's telemetry into 5-minute periods."""
