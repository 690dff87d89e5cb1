"""Replays a trace in OpenDSS. It imports nothing from `cellvpp`, so it shares no model."""
