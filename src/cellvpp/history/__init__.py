"""Stores, repairs and reads the 5-minute history, in two processes beside each node.

head -- samples --> node (`service`) --> `writer`: `spool` -> `summation` -> `store`; `repair`
API  -- queries --> node (`service`) --> `reader`: every node's `store` -> `views`
"""
