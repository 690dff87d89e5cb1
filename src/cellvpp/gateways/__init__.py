"""Gateways that connect real devices to the cluster."""
