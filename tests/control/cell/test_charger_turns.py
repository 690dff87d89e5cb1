from pathlib import Path

import numpy as np
from msgspec.structs import replace

from cellvpp.market.charger_rotation import MINIMUM_CHARGING_W
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import EV_CHARGER
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.virtual.run import create_cluster

CASE = Path(__file__).parent / "cases" / "ev-below-six-amps" / "scenario.toml"


def test_four_chargers_take_turns_on_a_service_that_has_capacity_for_one(tmp_path):
    """From 97 to 353 s, the load alone exceeds its planning bound, and no vehicle can charge."""
    scenario = replace(load_scenario(CASE), field=FieldSettings("realistic"), duration_s=4000)
    grid, planning = prepare_grid(scenario.grid, scenario.planning, tmp_path)
    cluster = create_cluster(replace(scenario, grid=grid, planning=planning))
    cluster.wait_until_ready()
    cluster.start_scenario()
    powers, samples_w = cluster.fleet.machine.simulations[0].homes.equipment.powers, []
    for _ in range(275):
        cluster.run_for(4)
        samples_w.append(-powers.actual_w[EV_CHARGER])
    is_charging = np.array(samples_w) >= MINIMUM_CHARGING_W
    assert is_charging.sum(axis=0).min() >= 20
    assert is_charging[100:].any(axis=1).mean() > 0.9
    assert np.diff(is_charging, axis=0).sum(axis=0).max() <= 2
