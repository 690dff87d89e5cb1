"""Random network files, each either refused or safe in its own engine."""
