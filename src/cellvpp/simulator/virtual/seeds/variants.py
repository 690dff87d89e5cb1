"""Gives some seeds an imported network, leases without measured state, or a change of timing."""

import random
from pathlib import Path

from msgspec.structs import replace

from cellvpp.model.build.preparation import prepare_grid
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.seeds.networks import replace_network


def add_variants(scenario: Scenario, repair_at_s: float, directory: Path) -> Scenario:
    """The result needs the files in `directory`. A network that is refused raises `InputError`."""
    rng = random.Random(f"variants {scenario.seed}")
    has_network, is_measured, has_change = (rng.random() < each for each in (0.6, 0.85, 0.3))
    scenario = replace(scenario, planning=replace(scenario.planning, measured_state=is_measured))
    if has_change:
        key, values = rng.choice((("target_validity_s", (6, 20)), ("dispatch_interval_s", (2, 6))))
        change = ApplyModelEvent(
            at_s=rng.uniform(0, 0.5 * repair_at_s), timing={key: rng.choice(values)}, timeout_s=60
        )
        scenario = replace(scenario, events=(*scenario.events, change))
        if key == "dispatch_interval_s":  # the desk expects a ramp in steps of the first interval
            blocks = tuple(replace(block, ramp_s=0) for block in scenario.desk.blocks)
            scenario = replace(scenario, desk=replace(scenario.desk, blocks=blocks))
    if has_network:
        scenario = replace_network(scenario, repair_at_s, directory)
        grid, planning = prepare_grid(scenario.grid, scenario.planning, directory, lambda _: None)
        scenario = replace(scenario, grid=grid, planning=planning)
    return scenario
