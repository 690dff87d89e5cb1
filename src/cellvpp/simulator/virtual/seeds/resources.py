"""Gives one feeder of some seeds to a second resource, which has a desk of its own."""

import random

from msgspec.structs import replace

from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import ResourceTable, Target


def add_resource(scenario: Scenario, repair_at_s: float) -> Scenario:
    """Each scenario with two feeders gets one. Its targets often oppose those of the desk."""
    rng, counts = random.Random(f"resource {scenario.seed}"), scenario.grid.resolve_counts()
    if counts.feeders < 2:
        return scenario
    targets = tuple(
        Target(at_s=at_s, export_change_mw=round(counts.homes * rng.uniform(-1e-3, 1e-3), 6))
        for at_s in range(0, int(repair_at_s), 4)
    )
    feeders = (rng.randrange(counts.feeders),)
    return replace(
        scenario, resources=(ResourceTable(name="north", feeders=feeders, targets=targets),)
    )
