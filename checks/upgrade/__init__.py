"""Upgrades a cluster that an earlier release runs, and compares it before and after."""
