"""Inverters whose volt-var curve no gateway has disabled."""
