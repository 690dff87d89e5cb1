"""The grants that cells hold, and the leases that they issue."""
