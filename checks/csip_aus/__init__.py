"""Runs the CSIP-AUS server test procedures against the gateway."""
