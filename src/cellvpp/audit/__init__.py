"""Promise checkers that share no voltage or ledger code with the control system."""
