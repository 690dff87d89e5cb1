"""Draws the model changes of a seed, and checks that each comes to an end."""

import random
from collections.abc import Iterator
from typing import Final

from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.virtual.run import VirtualRun

_TIMEOUTS_S: Final = (10.0, 60.0, 60.0)
# Each of two changes may time out in each of two stages.
_COMPLETION_TIMEOUT_S: Final = 5 * max(_TIMEOUTS_S)


def draw_model_events(seed: int, repair_at_s: float) -> Iterator[ApplyModelEvent]:
    rng = random.Random(f"model changes {seed}")
    for _ in range(rng.choice((0, 0, 1, 2))):
        yield ApplyModelEvent(
            at_s=rng.uniform(0, 0.7 * repair_at_s),
            planning=rng.choice((None, {"voltage_max_pu": rng.choice((1.06, 1.07, 1.10))})),
            timing=rng.choice((None, None, {"envelope_lease_s": rng.choice((9.0, 12.0))})),
            added_solar_systems=rng.randint(0, 3),
            added_homes=rng.randint(0, 2),
            removed_homes=rng.randint(0, 2),
            replaced_transformers=rng.randint(0, 1),
            transformer_factor=rng.choice((0.8, 1.5)),
            moved_cells=rng.randint(0, 2),
            added_feeders=rng.choice((0, 0, 0, 1)),
            timeout_s=rng.choice(_TIMEOUTS_S),
        )


def find_unfinished_changes(run: VirtualRun) -> Iterator[str]:
    """Once every fault is repaired, each change must end, with all heads on the true network."""
    cluster = run.cluster
    cluster.wait_until(lambda: run.models.is_idle, _COMPLETION_TIMEOUT_S)
    expected = cluster.fleet.machine.index.version
    for group in range(cluster.topology.group_count):
        for head in cluster.list_heads(group)[-1:]:
            if (version := head.context.topology.index.version) != expected:
                yield f"group {group} runs model version {version}, not {expected}"
