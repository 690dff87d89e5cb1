"""Offers, merit-order clearing and setpoints. Nothing here knows about voltage."""
