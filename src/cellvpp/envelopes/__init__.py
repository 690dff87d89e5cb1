"""Voltage-safe limits: sensitivities, defaults, capacity curves and allocation."""
