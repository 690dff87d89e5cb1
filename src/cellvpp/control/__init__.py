"""The sans-IO roles: dispatcher, feeder and cell, and the node that hosts them."""
