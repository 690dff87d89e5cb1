"""Sockets, disks, clocks and processes that drive the sans-IO state machines."""
