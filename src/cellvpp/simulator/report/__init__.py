"""Single-file HTML reports of one run, or of two side by side."""
