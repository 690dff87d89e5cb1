"""The ledger and the holder that serve both feeder-to-cell and cell-to-home leases."""
