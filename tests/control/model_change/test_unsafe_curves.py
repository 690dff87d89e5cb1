"""A change that makes volt-var curves unsafe, or adds one."""

import numpy as np
import polars as pl
import pytest

from cellvpp.audit.records import Violation
from cellvpp.control.shard_model import load_shard_model
from cellvpp.envelopes.planning import ChangeBound, Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import DE_ENERGISED_W, EXPORT
from cellvpp.protocol.gateway_frames import OFFLINE
from cellvpp.simulator.field_events import CutCells, EvSurge
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.fleet.load import Loads
from tests.control.cell.leasing.plant import Plant
from tests.control.cell.leasing.test_volt_var import format_street
from tests.control.model_change.support import (
    compile_change,
    compile_tables,
    list_faults,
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


def start_street(directory, monkeypatch, length_m, solar_penetration, **planning):
    """Return a plant whose homes have light loads, chargers and fixed curves, on one line."""
    (path := directory / "street.dss").write_text(
        format_street([1, 2, 3] * 2, length_m, rating_kva=200)
    )
    spec = GridSpec(network=str(path), solar_penetration=solar_penetration, ev_penetration=1.0)
    planning = Planning(load_kw=0.05, load_diversity_kw=0.05, default_import_kw=0.2, **planning)
    spec, planning = prepare_grid(spec, planning, directory)
    monkeypatch.setattr(Loads, "compute_power", lambda _loads, _time_s, load_w: load_w.fill(50))
    return Plant(3, spec, start_time="12:00", planning=planning, field=FieldSettings(volt_var=True))


@pytest.mark.parametrize(("old_default_kw", "expected_stage"), [(1.0, "active"), (1.75, "aborted")])
def test_old_defaults_of_offline_homes_are_screened_with_their_curves(
    tmp_path, monkeypatch, old_default_kw, expected_stage
):
    """Both old defaults fit the smaller transformer at unity power factor."""
    plant = start_street(tmp_path, monkeypatch, 1, 1.0, default_export_kw=old_default_kw)
    cluster = plant.cluster
    index = compile_tables(
        cluster, {"default_export_kw": 0.5}, cell_buses=[pl.col("rating_kva").clip(None, 17)]
    )
    assert not load_shard_model(index, 0, cluster.settings.store).has_unsafe_curve.any()
    plant.shard.add_event(CutCells(at_s=0, cells=1), np.zeros(1, np.int32))
    cluster.run_for(cluster.scenario.timing.lease_expiry_s)

    start_change(cluster, index, timeout_s=30)
    change = wait_for_stage(cluster, "active", "aborted")

    assert change.stage == expected_stage
    assert len(change.blocking_homes) == 6 * (expected_stage == "aborted")


def test_curve_of_a_first_generator_is_safe_beside_the_leases_of_chargers(tmp_path, monkeypatch):
    plant = start_street(
        tmp_path, monkeypatch, 200, 0.0, default_export_kw=0.2, direct_change=ChangeBound(0, 0, 0)
    )
    cluster = plant.cluster
    plant.shard.add_event(EvSurge(at_s=0, ev_chargers=6), np.arange(6))
    plant.run_for(40)
    assert cluster.list_heads(CELL_GROUP)[-1].envelopes.sample.responses is None
    index = compile_tables(cluster, homes=[pl.when(name="h0").then(13.0).alias("solar_kw")])
    assert not load_shard_model(index, 0, cluster.settings.store).has_unsafe_curve.any()

    start_change(cluster, index)
    wait_for_stage(cluster, "active")
    cluster.run_for(8)

    assert list_faults(cluster, Violation) == []
