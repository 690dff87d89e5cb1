"""Network arrays, their validation, the generator and the importers."""
