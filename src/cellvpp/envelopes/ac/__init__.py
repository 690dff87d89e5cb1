"""AC power flow, against which the linear bounds are calibrated and verified."""
