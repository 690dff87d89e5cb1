"""The files, hosts and certificates of a cluster, and the node process that starts from them."""
