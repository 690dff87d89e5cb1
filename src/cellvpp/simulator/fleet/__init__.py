"""A sans-IO gateway with the simulated homes behind it."""
