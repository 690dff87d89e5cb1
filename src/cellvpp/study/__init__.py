"""Offline limits, their refinement by AC power flow, and sensitivities."""
