"""A change that makes volt-var curves unsafe on their defaults."""

import numpy as np
import pytest

from cellvpp.numerics.arrays import DE_ENERGISED_W, EXPORT
from cellvpp.protocol.gateway_frames import OFFLINE
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.model_change.support import (
    compile_change,
    start_change,
    start_cluster,
    wait_for_stage,
)
from tests.simulator.virtual.clusters import CELL_GROUP


def list_generator_defaults_w(cluster):
    return np.concatenate(
        [
            shard.homes.leases.state.default_w[EXPORT, shard.grid.homes.solar_w > 0]
            for shard in cluster.fleet.machine.simulations.values()
        ]
    )


@pytest.mark.parametrize("start_time", ["01:00", "12:00"])
def test_kept_and_moved_homes_store_de_energised_defaults_before_the_activation(start_time):
    cluster = start_cluster(start_time=start_time, field=FieldSettings(volt_var=True))
    assert list_generator_defaults_w(cluster).min() >= 0
    index = compile_change(cluster, moved_cells=1, planning={"voltage_max_pu": 1.045})

    start_change(cluster, index, activation="on_confirmation")
    wait_for_stage(cluster, "prepared")

    assert cluster.fleet.machine.index.version == 1
    assert (list_generator_defaults_w(cluster) == DE_ENERGISED_W).all()


def test_offline_home_whose_capabilities_are_unknown_may_have_a_curve():
    curves = start_cluster().list_heads(CELL_GROUP)[-1].envelopes.curves
    telemetry = curves._telemetry
    telemetry.status[:3], telemetry.capabilities[1:] = OFFLINE, 0

    assert np.flatnonzero(curves.find_switchable_homes()).tolist() == [1, 2]
