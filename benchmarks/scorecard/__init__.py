"""Every goal for envelopes, dispatch and overload, measured by one command."""
