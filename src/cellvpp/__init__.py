"""A control system and simulator that dispatches homes as one virtual power plant."""
