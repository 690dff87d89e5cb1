"""The untrusted optimiser, whose plans must pass the check in `safety`."""
