"""The production nodes, log and fleet on a simulated clock, network and disk."""
