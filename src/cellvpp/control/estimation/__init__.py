"""The estimates that all three tiers share. `docs/dispatch.md` explains them.

    spans     the pure estimate of unreachable homes, cells and feeders
    children  a parent's view of its children's offers
    meters    sums of meter readings

The lowest head that is reachable makes each estimate, and the heads above it only add.
"""
