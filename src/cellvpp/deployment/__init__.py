"""The files, hosts and certificates of a cluster."""
