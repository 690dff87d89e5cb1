"""Runs a scenario in real time, on processes with real sockets and disks."""
