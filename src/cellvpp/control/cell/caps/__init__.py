"""The part of a target that polled homes take, through generation and load caps in their leases."""
