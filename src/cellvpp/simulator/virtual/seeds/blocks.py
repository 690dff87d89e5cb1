"""Adds a block to some seeds. The desk's posts and every fault go on beside it."""

import random

from msgspec.structs import replace

from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import ScenarioBlock


def add_block(scenario: Scenario, repair_at_s: float) -> Scenario:
    """Most scenarios with polled homes get one. It is cancelled before the repair, or runs on."""
    rng = random.Random(f"block {scenario.seed}")
    if rng.random() > (0.8 if scenario.field.polled_fraction else 0.15):
        return scenario
    at_s, home_count = rng.uniform(0, repair_at_s / 2), scenario.grid.resolve_counts().homes
    power_mw = round(home_count * rng.uniform(-3e-3, 2e-3), 6)
    is_absolute, is_cancelled = rng.random() < 0.6, rng.random() < 0.7
    block = ScenarioBlock(
        at_s=at_s,
        export_change_mw=None if is_absolute else power_mw,
        net_export_mw=power_mw if is_absolute else None,
        ramp_s=rng.choice((0, 0, 12)),
        cancel_at_s=rng.uniform(at_s + 1, repair_at_s) if is_cancelled else None,
    )
    fraction = rng.choice((0.3, 0.7)) if scenario.field.polled_fraction else 0.0
    field = replace(scenario.field, polled_battery_fraction=fraction)
    return replace(scenario, field=field, desk=replace(scenario.desk, blocks=(block,)))
