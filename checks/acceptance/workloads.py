"""Seeded scenarios, as tables of a scenario file, and the goals of each family."""

import random
from typing import NamedTuple

DURATION_S = 240
SIGNAL_PER_HOME_MW = 100e-6
FIELD = {"model": "realistic", "battery_state_of_charge": 0.6}
NET_EXPORTS_PER_HOME_W = {1: (1600, 2000), 3: (1000, 1300)}  # near the baseline, by phase count
CURVES_AND_POLLS = {"volt_var": True, "volt_watt": True, "polled_fraction": 0.8}


class Goal(NamedTuple):
    """Bounds the mean of a figure over the seeds."""

    minimum: float = 0
    maximum: float = float("inf")


COMMON_GOALS = {
    "covered_percent": Goal(minimum=99),
    "baseline_covered_percent": Goal(minimum=99),
    "net_export_covered_percent": Goal(minimum=99),
    "understated_percent": Goal(maximum=1),
    "missed_overshoot_run_s": Goal(maximum=16),
}
GOALS = {
    "calm": {"on_target_percent": Goal(minimum=98), "width_per_home_w": Goal(maximum=20)},
    "real": {"on_target_percent": Goal(minimum=97), "width_per_home_w": Goal(maximum=20)},
    "lossy": {"overstated_percent": Goal(maximum=10)},
    "failovers": {"overstated_percent": Goal(maximum=10)},
    "cloud": {},
    "cuts": {},
    "reboots": {},
    "absolute-cloud": {},
    "absolute-polled-cloud": {},
    "absolute-real": {},
}


def draw_scenario(family, seed, home_count):
    """The grid has uneven feeders and cells. Families on three phases have mostly polled homes."""
    rng = random.Random(f"{family} {seed}")
    cell_count = max(home_count // 200, 3)
    grid = {"preset": "town", "seed": seed, "homes": home_count, "cells": cell_count}
    grid |= {"feeders": max(cell_count // 6, 1), "size_skew": rng.choice((1.0, 2.0))}
    field, targets = FIELD, []
    if family in ("real", "reboots", "absolute-real"):
        grid["phases"] = 3
    if "phases" in grid or family == "absolute-polled-cloud":
        field = field | CURVES_AND_POLLS | {"poll_interval_s": rng.choice((60, 120, 300))}
    if family.startswith("absolute"):
        home_w = rng.uniform(*NET_EXPORTS_PER_HOME_W[grid.get("phases", 1)])
        targets = [{"at_s": 0, "net_export_mw": 1e-6 * home_w * home_count}]
    if family in ("cloud", "cuts", "reboots"):
        targets = [{"at_s": 0, "export_change_mw": -rng.uniform(1, 4) * 1e-4 * home_count}]
    return {
        "seed": seed,
        "start_time": rng.choice(("09:30", "12:00", "14:30")),
        "duration_s": DURATION_S,
        "grid": grid,
        "field": field,
        "desk": {"targets": targets, "regulation_mw": SIGNAL_PER_HOME_MW * home_count},
        "events": _draw_events(family, rng, home_count, cell_count),
    }


def _draw_events(family, rng, home_count, cell_count):
    period = {"at_s": rng.uniform(40, 80), "duration_s": rng.uniform(20, 100)}
    fraction = rng.uniform(0.1, 0.4)
    match family:
        case "lossy":
            return [{"kind": "field_link", "at_s": 0, "loss": 0.1, "delay_s": 1}]
        case "failovers":
            kill = {"kind": "kill_node", "node": "cell_head", "duration_s": 3}
            return [kill | {"at_s": at_s + rng.random()} for at_s in range(8, DURATION_S, 8)]
        case "cloud" | "absolute-cloud" | "absolute-polled-cloud":
            return [period | {"kind": "cloud_edge", "solar_systems": int(fraction * home_count)}]
        case "cuts":
            cut = {"kind": "cut_cells", "cells": max(int(fraction * cell_count), 1)}
            cuts = (cut, cut | {"link": "feeder"}, {"kind": "field_link", "offline": fraction})
            return [period | rng.choice(cuts)]
        case "reboots":
            return [period | {"kind": "reboot_devices", "devices": int(fraction * home_count)}]
    return []
