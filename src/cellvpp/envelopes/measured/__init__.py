"""Models whose uncontrolled power is the measured state plus a change bound."""
