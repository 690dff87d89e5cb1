"""Samples what each home of a shard is held to and loses, for the history and for views."""
