"""A model as editable CSV tables, which hold every value of a grid at any size."""
