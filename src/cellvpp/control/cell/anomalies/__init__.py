"""Finds cells and homes whose readings contradict their records or their envelopes."""
