"""Feedback from measured voltage to the homes' ceilings."""
