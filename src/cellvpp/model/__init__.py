"""The compiled description of the network that a cluster controls."""
