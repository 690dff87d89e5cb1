"""The trusted check that a set of limits is safe. It never imports the optimiser."""
