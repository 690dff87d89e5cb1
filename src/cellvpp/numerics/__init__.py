"""Array types, and the helpers that compile and cache kernels."""
