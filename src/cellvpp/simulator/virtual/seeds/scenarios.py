"""Draws a tiny grid whose headroom is scarce and keeps moving, and a cluster to run it."""

import random
from typing import Final, NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.deployment.settings import ClusterTable
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridCounts, GridSpec
from cellvpp.protocol.timing import Timing
from cellvpp.simulator import field_events as events
from cellvpp.simulator.field_settings import FIELD_MODELS, FieldModelName, FieldSettings
from cellvpp.simulator.limit_events import OperatorLimitEvent
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.checkers.recovery import FINAL_PERIOD_S
from cellvpp.simulator.virtual.seeds.model_changes import draw_model_events

# From the repair of the last fault to the first interval that must be normal again.
RECOVERY_S: Final = 24.0


class Trial(NamedTuple):
    """`scenario` has only field events. Node faults are drawn during the run."""

    scenario: Scenario
    consensus_timing: ConsensusTiming
    shard_count: int
    gateway_count: int
    repair_at_s: float


def draw_trial(seed: int) -> Trial:
    """Move the basic trial of `seed` to a random grid type, field and time of day."""
    trial, rng = draw_basic_trial(seed), random.Random(f"world {seed}")
    basic, has_curves = trial.scenario, rng.random() < 0.25
    model: FieldModelName = "realistic" if rng.random() < 0.4 else "ideal"
    # Homes release their old limits after one settle time, and follow the target after another.
    settle_s = FIELD_MODELS[model].settle_s or 0
    grid = replace(basic.grid, phases=rng.choice((1, 3)), size_skew=rng.choice((0.5, 1.0, 2.0)))
    # With more devices and a source at the edge of its band, true power can reach the limits.
    if rng.random() < 0.5:
        grid = replace(grid, batteries=grid.homes, ev_chargers=grid.homes)
    step_pu = rng.choice((-1, 0, 1, 1)) * basic.planning.source_tolerance_pu
    source = events.SourceVoltage(at_s=0, feeders=grid.resolve_counts().feeders, step_pu=step_pu)
    scenario = replace(
        basic,
        events=(source, *basic.events),
        start_time=rng.choices((basic.start_time, "19:00"), (4, 1))[0],
        duration_s=basic.duration_s + 2 * settle_s,
        grid=grid,
        timing=replace(basic.timing, polled=UNSET),  # the field sets that class
        field=replace(basic.field, model=model, volt_var=has_curves, volt_watt=has_curves),
    )
    return trial._replace(scenario=scenario)


def draw_basic_trial(seed: int) -> Trial:
    """Return a trial on a balanced grid in the ideal field, by day."""
    rng = random.Random(f"trial {seed}")
    counts = _draw_counts(rng)
    # A few runs are long enough for every role's log to be compacted.
    repair_at_s, interval_s = rng.choices([(48.0, 4.0), (32.0, 1.0), (300.0, 4.0)], (82, 15, 3))[0]
    replicas = rng.choice((3, 3, 5))
    has_three_sites = seed % 16 == 15  # with 9 nodes or more, so the dispatcher's group grows
    targets = [
        Target(at_s=at_s, export_change_mw=round(counts.homes * rng.uniform(-4e-3, 2e-3), 6))
        for at_s in range(0, int(repair_at_s), 4)
    ]
    targets.append(Target(at_s=repair_at_s, export_change_mw=counts.homes * -5e-4))
    scenario = Scenario(
        name=f"seed-{seed}",
        seed=seed,
        start_time=rng.choice(("10:00", "12:00", "15:00")),
        duration_s=repair_at_s + RECOVERY_S + FINAL_PERIOD_S,
        grid=GridSpec(seed=seed, **counts._asdict()),
        planning=Planning(voltage_max_pu=rng.choice((1.07, 1.08, 1.10))),
        # Without extensions, more leases end within a run.
        timing=Timing(lease_extension_s=random.Random(f"timing {seed}").choice((0, 0, 9, 36))),
        cluster=ClusterTable(
            nodes=(9 if has_three_sites else replicas) + rng.choice((0, 0, 1)),
            sites=3 if has_three_sites else 1,
            replicas=3 if replicas == 3 else 5,
            separate_heads=rng.random() < 0.5,
        ),
        field=_draw_field(random.Random(f"field {seed}")),
        desk=DeskTable(interval_s=interval_s, targets=tuple(targets)),
        events=tuple(
            _draw_field_event(rng, counts, repair_at_s)
            for _ in range(rng.randint(2, 2 + int(repair_at_s / 8)))
        )
        + _draw_limits(random.Random(f"limits {seed}"), counts, repair_at_s),
    )
    scenario = replace(scenario, events=(*scenario.events, *draw_model_events(seed, repair_at_s)))
    # Slow heartbeats make a run cheaper, and let a deposed head run for longer.
    heartbeat_s = rng.choices((0.05, 0.2, 0.4), (1, 4, 10))[0]
    timing = ConsensusTiming(heartbeat_s=heartbeat_s, replace_after_s=rng.choice((8.0, 60.0)))
    shard_count, gateway_count = rng.randint(1, counts.feeders), rng.randint(1, counts.cells)
    return Trial(scenario, timing, shard_count, gateway_count, repair_at_s)


def draw_duration_s(rng: random.Random, maximum_s: float) -> float:
    """Return a duration that is within a round trip, a renewal period or a lease, or beyond."""
    return min(rng.uniform(0, rng.choice((0.3, 4.0, 4.0, 14.0, 30.0, maximum_s))), maximum_s)


def _draw_field(rng: random.Random) -> FieldSettings:
    """Homes poll far more often than real ones, so that their leases also expire within a run."""
    polled_fraction = rng.choices((0.0, 0.5, 1.0), (4, 1, 1))[0]
    return FieldSettings(polled_fraction=polled_fraction, poll_interval_s=rng.choice((8.0, 16.0)))


def _draw_counts(rng: random.Random) -> GridCounts:
    feeders = rng.randint(1, 2)
    cells = feeders * rng.randint(2, 3)
    homes = cells * rng.randint(5, 12)
    return GridCounts(homes, homes * 5 // 6, homes // 2, homes // 2, cells, feeders)


def _draw_limits(
    rng: random.Random, counts: GridCounts, end_s: float
) -> tuple[OperatorLimitEvent, ...]:
    """Most trials have none, because a limit leaves headroom unused, which hides other faults."""
    return tuple(
        OperatorLimitEvent(
            at_s=(at_s := rng.uniform(0, end_s / 2)),
            duration_s=rng.uniform(0.3, 1) * (end_s - at_s),
            name=f"limit-{index}",
            feeders=tuple(rng.sample(range(counts.feeders), rng.randint(0, counts.feeders))),
            cells=tuple(rng.sample(range(counts.cells), rng.randint(0, 2))),
            homes=tuple(rng.sample(range(counts.homes), rng.randint(1, 5))),
            export_limit_mw=rng.choice((0, 2e-4, 1e-3)) * counts.homes,
            import_limit_mw=rng.choice((None, 0, 1.5e-3 * counts.homes)),
        )
        for index in range(rng.choices((0, 1, 3), (6, 1, 1))[0])
    )


def _draw_field_event(rng: random.Random, counts: GridCounts, end_s: float) -> events.FieldEvent:
    at_s = rng.uniform(0, end_s)
    cells = rng.randint(1, counts.cells)
    solar_systems = rng.randint(1, counts.solar_systems)
    choices: list[events.FieldEvent] = [
        events.CloudEdge(at_s=at_s, solar_systems=solar_systems, ramp_s=0, irradiance=0.1),
        events.CloudEdge(at_s=at_s, solar_systems=solar_systems, ramp_s=10),
        events.EvSurge(at_s=at_s, ev_chargers=rng.randint(1, counts.ev_chargers)),
        events.DerateFeeders(at_s=at_s, feeders=1, factor=rng.choice((0.1, 0.25, 0.5))),
        events.CutCells(at_s=at_s, cells=cells, link="devices"),
        events.CutCells(at_s=at_s, cells=cells, link="feeder"),
        events.FieldLink(at_s=at_s, cells=cells, offline=0.5),
        events.FieldLink(at_s=at_s, loss=0.3, duplicate=0.3, delay_s=rng.choice((0.1, 6.0))),
        events.RebootDevices(at_s=at_s, devices=solar_systems),
    ]
    return replace(rng.choice(choices), duration_s=min(rng.uniform(0, 40), end_s - at_s))
