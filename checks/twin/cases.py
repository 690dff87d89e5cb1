"""The scenarios of the twin check. Targets are in W per home."""

from datetime import datetime, timedelta

from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import EvSurge
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, ScenarioBlock, Target
from checks.twin.comparison import LEAD_S, ROW_S, Case

EXPECTED_FAILURES = {
    "up-chargers",  # a vehicle's baseline follows the energy that a dispatch has moved
    "down-half-2h",  # the ranges of its last rows; see journal/undispatched-energy.md
}
_UP_W, _DOWN_W = 170.0, -300.0
_FAILOVERS = (
    KillNode(at_s=200, node="cell_head", duration_s=5),
    KillNode(at_s=450, node="dispatcher_head", duration_s=5),
)


def create_scenario(home_count, duration_s, desk, start="12:00", events=(), seed=7, **field):
    """`duration_s` counts from the first row, which starts at the solar time `start`."""
    start_time = datetime.strptime(start, "%H:%M") - timedelta(seconds=LEAD_S)
    cell_count = max(home_count // 150, 2)
    return Scenario(
        seed=seed,
        grid=GridSpec(homes=home_count, cells=cell_count, feeders=2, seed=seed),
        cluster=ClusterTable(cells_per_group=cell_count),
        start_time=f"{start_time:%H:%M:%S}",
        duration_s=LEAD_S + duration_s + 8,
        desk=desk,
        events=tuple(events),
        field=FieldSettings(**field),
    )


def create_cases(home_count, seed=7):
    """Return the cases by name."""

    def create_case(duration_s, desk, **options):
        return Case(create_scenario(home_count, duration_s, desk, seed=seed, **options))

    def create_block(power_w, duration_s=900, charge=None, **options):
        block = ScenarioBlock(LEAD_S, power_w * home_count / 1e6, duration_s=duration_s)
        desk = DeskTable(blocks=(block,))
        return create_case(duration_s, desk, battery_state_of_charge=charge, **options)

    def create_regulation(charge):
        desk = DeskTable(regulation_mw=_UP_W * home_count / 1e6)
        return create_case(3600, desk, battery_state_of_charge=charge)

    steady = {"model": "realistic", "battery_state_of_charge": 0.3}
    polled = {"polled_fraction": 0.5, "polled_battery_fraction": 0.5, "poll_interval_s": 60}
    zero = create_case(3 * ROW_S, DeskTable(), **steady)
    surge = EvSurge(at_s=0, ev_chargers=home_count // 20)
    pauses = [Target(s, _UP_W * home_count / 1e6 * (s % 60 < 56)) for s in range(LEAD_S, 920, 4)]
    cases = {
        "idle": zero._replace(is_idle=True),
        "idle-polled": create_case(900, DeskTable(), **steady, **polled)._replace(is_idle=True),
        "zero": zero,
        "zero-failover": create_case(900, DeskTable(), events=_FAILOVERS, **steady),
        "churn-up": create_block(_UP_W, charge=0.5, model="realistic"),
        "churn-down": create_block(_DOWN_W, charge=0.3, model="realistic"),
        "regulation-full": create_regulation(1.0),
        "regulation-half": create_regulation(0.5),
        "up-full-with-zeros": create_case(
            900, DeskTable(targets=tuple(pauses)), battery_state_of_charge=1.0
        ),
        "up-full-taper-60": create_block(_UP_W, charge=1.0)._replace(taper_s=60),
        "up-full-taper-900": create_block(_UP_W, charge=1.0)._replace(taper_s=900),
        "up-full-polled": create_block(_UP_W, charge=1.0, **polled),
        "up-full-failover": create_block(_UP_W, charge=1.0, events=_FAILOVERS),
        "up-nearly-full": create_block(_UP_W, charge=0.93),
        "up-mixed": create_block(_UP_W, 3600, start="13:00"),
        "churn-up-full": create_block(_UP_W, charge=1.0, model="realistic"),
        "down-empty": create_block(_DOWN_W, charge=0.0, start="03:00"),
        "up-chargers": create_block(_UP_W, charge=0.0, start="20:00", events=[surge]),
        "down-chargers": create_block(_DOWN_W, charge=1.0, start="20:00"),
    }
    for direction, power_w in ("up", _UP_W), ("down", _DOWN_W):
        for fill, charge in ("full", 1.0), ("half", 0.5):
            cases[f"{direction}-{fill}"] = create_block(power_w, charge=charge)
            cases[f"{direction}-{fill}-2h"] = create_block(power_w, 7200, charge)
    return cases
