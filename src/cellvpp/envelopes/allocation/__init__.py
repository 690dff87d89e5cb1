"""The untrusted optimiser, whose results must pass the safety check."""
