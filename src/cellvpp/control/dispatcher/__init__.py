"""The head of the dispatcher."""
