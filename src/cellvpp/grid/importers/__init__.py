"""From a user's network file to `Grid` arrays: read, trace, validate, then assemble."""
