"""The cluster's nodes, and the placement of groups on them."""
