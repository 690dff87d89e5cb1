"""Checks a live cluster against its promises, from the traffic of its clients and gateways."""
