"""The services that a node provides to the heads that it hosts."""
