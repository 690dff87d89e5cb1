"""Seeded snapshots of what homes need and request, for static envelope benchmarks and tests."""

import numpy as np

from cellvpp.envelopes.safety.grants import Demand

# Irradiance, and the fraction of EVs that are plugged in.
CASES = {"noon": (0.9, 0.2), "evening": (0.0, 0.8)}
MEAN_LOAD_W = 500
CHARGING_BATTERY_FRACTION = 0.6


def draw_demand(homes, case, seed):
    irradiance, plugged_fraction = CASES[case]
    rng, home_count = np.random.default_rng(seed), len(homes.solar_w)
    surplus_w = irradiance * homes.solar_w - rng.exponential(MEAN_LOAD_W, home_count)
    ev_w = homes.ev_charger_w * (rng.random(home_count) < plugged_fraction)
    charging_w = homes.battery_w * (rng.random(home_count) < CHARGING_BATTERY_FRACTION)
    need_w = np.stack([surplus_w - charging_w, ev_w])
    request_w = np.stack([surplus_w, ev_w]) + homes.battery_w
    return Demand(need_w.clip(0).astype(np.int32), request_w.clip(0).astype(np.int32))
