"""An IEEE 2030.5 server with the CSIP-AUS 1.2 profile. `docs/csip-aus.md` is the manual.

nodes <-> uplink <-> homes <-> controls, readings <-> server <-> clients

`evidence` decides which of a client's statements count.
"""
