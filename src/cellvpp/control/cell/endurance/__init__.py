"""For how long a shard can hold its offers, from stored energy, ratings and the sun's path."""
