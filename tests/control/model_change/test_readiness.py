"""A shard is ready only if all that its homes hold is safe in the next model."""

import numpy as np
import polars as pl
import pytest

from cellvpp.control.feeder.model_ledger import derive_grant_ledger
from cellvpp.control.model_change.next_bounds import MeasuredBounds, Observation
from cellvpp.control.model_change.next_model import Neighbours, NextModel
from cellvpp.control.model_change.state import find_old_positions
from cellvpp.control.shard_model import load_shard_model
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.leases.image import compute_total_charges
from cellvpp.leases.transition import Caps
from cellvpp.numerics.arrays import EXPORT, IMPORT, NO_GENERATION_W
from cellvpp.protocol.entries import PrepareModel
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.protocol.model_change import NO_MOVED_HOMES, ModelId
from cellvpp.protocol.requests import GetCell
from cellvpp.protocol.views import CellView
from cellvpp.simulator.field_events import CutCells, FieldLink
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.model_change.support import (
    compile_change,
    compile_tables,
    start_change,
    start_cluster,
    wait_for_stage,
)
from tests.control.model_change.test_changes import collect_state

GRID = GridSpec(homes=600, cells=8, feeders=4)
WEAKER_FEEDERS = [pl.col("resistance_pu", "reactance_pu") * 1.1]


class ShardChange:
    """The first shard of `cluster`, in its active model and in `index`."""

    def __init__(self, cluster, index):
        self.head = head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
        self.active, self.index = head.model, index
        self.model = load_shard_model(index, 0, cluster.settings.store)
        self.rating_factor = np.ones(self.model.grid.feeder_count, np.float32)

    def create_observation(self, residual_pu):
        sample = self.head.envelopes.sample
        residual_pu = np.full(self.active.grid.home_count, residual_pu, np.float32)
        return Observation(sample.readings, residual_pu, sample.rows)

    def compute_voltage_room_pu(self, residual_pu, has_same_supply=False):
        """Return the room of each cell's transformer bus, by side."""
        old_homes = find_old_positions(self.active.shard.homes, self.model.shard.homes)
        bounds = MeasuredBounds(self.active, self.model, old_homes)
        is_same = np.full(self.model.grid.cell_count, has_same_supply)
        list(
            bounds.update_rows(
                self.create_observation(residual_pu), is_same, self.model.register.installed_w
            )
        )
        return bounds._rows.state.cells.voltage_room_pu[self.model.grid.lv.bus_start[:-1], 0]

    def assess_charges(self, image, observation=None, is_reachable=True, arrivals=None):
        """Return the first assessment of a new head."""
        next_model = NextModel(
            self.active, self.model, self.head.context.topology.index, self.index
        )
        task = next_model.assess_charges(
            image,
            Caps(image.defaults, self.active.register.installed_w),
            np.full(self.active.grid.home_count, is_reachable),
            Neighbours(NO_MOVED_HOMES, NO_MOVED_HOMES, self.rating_factor),
            observation or self.create_observation(0),
            PrepareModel(1, ModelId(2, self.index.digest), False, self.rating_factor, arrivals),
        )
        try:
            while True:
                next(task)
        except StopIteration as stop:
            return stop.value


@pytest.fixture(scope="module")
def cluster():
    return start_cluster(grid=GRID, is_watched=False)


@pytest.mark.parametrize(("side", "residual_pu"), [(EXPORT, 0.025), (IMPORT, -0.025)])
def test_changed_mv_network_has_the_measured_source_voltage(cluster, side, residual_pu):
    change = ShardChange(cluster, compile_tables(cluster, feeder_buses=WEAKER_FEEDERS))
    planned_pu = change.compute_voltage_room_pu(np.nan)
    room_pu = change.compute_voltage_room_pu(residual_pu)
    assert (room_pu[:, side] < change.compute_voltage_room_pu(0, True)[:, side] - 0.024).all()
    assert (room_pu <= planned_pu).all()


def test_moved_cell_has_its_own_error_and_the_source_voltage_of_its_new_feeder(cluster):
    is_first = pl.col("name") == "cell-0"
    moves = [
        pl.when(is_first)
        .then(pl.col(name).filter(pl.col("feeder") == "feeder-1").first())
        .otherwise(name)
        .alias(name)
        for name in ("feeder", "bus")
    ]
    change = ShardChange(cluster, compile_tables(cluster, cells=moves))
    grid, cell = change.active.grid, change.model.shard.cells.index(0)
    residual_pu = np.zeros(grid.home_count)
    residual_pu[: grid.lv.connection_start[1]] = 0.02
    room_pu = change.compute_voltage_room_pu(residual_pu)[cell, EXPORT]
    assert room_pu < change.compute_voltage_room_pu(0, True)[cell, EXPORT] - 0.019
    residual_pu[grid.lv.connection_start[grid.mv.connection_start[1]] :] = 0.03
    assert change.compute_voltage_room_pu(residual_pu)[cell, EXPORT] < room_pu - 0.01


def test_source_keeps_its_measured_voltage_when_only_its_record_changes(cluster):
    index = compile_tables(cluster, feeders=[pl.col("source_voltage_pu") - 0.02])
    unchanged = ShardChange(cluster, compile_tables(cluster))
    expected_pu = unchanged.compute_voltage_room_pu(0, True)[:, EXPORT]
    room_pu = ShardChange(cluster, index).compute_voltage_room_pu(0)[:, EXPORT]
    assert room_pu == pytest.approx(expected_pu, abs=0.002)


@pytest.mark.parametrize(("was_measured", "is_measured"), [(0, 0), (0, 1), (1, 0)])
def test_load_that_either_model_does_not_measure_counts_at_its_bound(was_measured, is_measured):
    planning = Planning(measured_state=bool(was_measured))
    cluster = start_cluster(grid=GRID, is_watched=False, planning=planning)
    index = compile_change(cluster, planning={"measured_state": bool(is_measured)})
    change = ShardChange(cluster, index)
    homes = np.arange(change.model.grid.home_count, dtype=np.int32)
    bounds = MeasuredBounds(change.active, change.model, homes)
    list(
        bounds.update_rows(
            change.create_observation(0),
            np.ones(len(index.shards[0].cells), bool),
            change.model.register.installed_w,
        )
    )
    home_counts = np.diff(change.model.grid.lv.connection_start)
    flow_w = bounds._rows.state.cells.flow_w[change.model.grid.lv.bus_start[:-1], 0, IMPORT]
    assert (flow_w > 0.99 * planning.compute_load_bound_w(home_counts)).all()


def test_leases_are_not_ready_on_a_sample_without_readings(cluster):
    change = ShardChange(cluster, compile_tables(cluster, feeder_buses=WEAKER_FEEDERS))
    image, observation = change.head.state.ledger, change.create_observation(np.nan)
    defaults_w = change.model.cells.signed_defaults_w // 2
    image = image._replace(defaults=defaults_w, default_charges=defaults_w)
    leased = image._replace(limits=defaults_w + 1, charges=defaults_w + 1)
    lapsed = image._replace(limits=defaults_w, charges=defaults_w)
    assert change.assess_charges(leased, observation).is_ready
    readings = observation.readings._replace(voltage_pu=observation.residual_pu)
    observation = observation._replace(readings=readings)
    assert not change.assess_charges(leased, observation).is_ready
    assert change.assess_charges(lapsed, observation).is_ready


def test_new_head_caps_a_prepared_feeder_whose_polled_leases_no_longer_fit(cluster):
    change = ShardChange(cluster, compile_tables(cluster, feeder_buses=WEAKER_FEEDERS))
    image, installed_w = change.head.state.ledger, change.active.register.installed_w
    image = image._replace(slow_limits=installed_w, slow_charges=installed_w)
    assessment = change.assess_charges(
        image, change.create_observation(0.04), arrivals=NO_MOVED_HOMES
    )
    assert (assessment.caps.limits <= image.defaults).all()


def test_first_generator_waits_for_the_negative_default_of_its_home():
    cluster = start_cluster(grid=GridSpec(homes=600, cells=6, feeders=2, phases=3))
    change = ShardChange(cluster, compile_tables(cluster, homes=[pl.col("solar_kw").fill_null(5)]))
    has_no_generator = change.active.register.installed_w[EXPORT] == 0
    is_stopped = change.model.cells.signed_defaults_w[EXPORT] == NO_GENERATION_W
    home = np.flatnonzero(has_no_generator & is_stopped)[0]
    defaults_w = change.active.cells.signed_defaults_w
    image = change.head.state.ledger._replace(limits=defaults_w, charges=defaults_w)
    assert change.assess_charges(image, is_reachable=False).is_ready

    charges_w = defaults_w.copy()
    charges_w[EXPORT, home] = 0  # as an earlier release stored it
    assessment = change.assess_charges(image._replace(default_charges=charges_w), None, False)
    assert not assessment.is_ready
    assert [each.id for each in assessment.blocking_homes] == [change.model.shard.homes[home]]


def read_export_limits_w(cluster):
    return collect_state(cluster, lambda homes: homes.leases.state.applied_w[EXPORT])


def test_lowered_cap_waits_for_offline_homes_and_names_them():
    cluster = start_cluster(FieldLink(at_s=0, offline=0.3, duration_s=40))
    index = compile_tables(cluster, homes=[pl.lit(0.0).alias("export_limit_kw")])
    start_change(cluster, index, activation="on_confirmation")
    cluster.run_for(30)
    change = wait_for_stage(cluster, "preparing")
    expected = np.flatnonzero(read_export_limits_w(cluster) > 0).tolist()
    assert sorted(home.id for home in change.blocking_homes) == expected != []
    wait_for_stage(cluster, "prepared")
    assert read_export_limits_w(cluster).max() <= 0


def test_lowered_cap_reaches_polled_homes_before_the_activation():
    cluster = start_cluster(field=FieldSettings(polled_fraction=0.5, poll_interval_s=10))
    index = compile_tables(cluster, homes=[pl.lit(2.0).alias("export_limit_kw")])
    cluster.run_for(20)
    start_change(cluster, index, activation="on_confirmation")
    wait_for_stage(cluster, "prepared")
    assert read_export_limits_w(cluster).max() <= 2000


def test_activation_grants_no_cell_more_than_its_homes_hold(cluster):
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    held_w = head.model.cells.signed_defaults_w // 2
    image = head.state.ledger._replace(
        limits=held_w, charges=held_w, defaults=held_w, default_charges=held_w
    )
    grants = compute_total_charges(derive_grant_ledger(head.model, image))
    expected_w = np.add.reduceat(held_w, head.model.grid.lv.connection_start[:-1], axis=1)
    assert grants[:2].tolist() == expected_w.tolist()


def test_unprepared_cap_binds_the_first_round_and_names_the_offline_homes():
    cluster, limits_w = start_cluster(FieldLink(at_s=0, offline=0.3), is_watched=False), []

    def record_limits(packet):
        if packet.message.model_version == 2:
            limits_w.append(packet.message.export_limit_w.max())

    cluster.network.add_observer(Envelopes, record_limits)
    index = compile_tables(cluster, homes=[pl.lit(0.0).alias("export_limit_kw")])
    start_change(cluster, index, activation="at_once")
    wait_for_stage(cluster, "active")
    cluster.run_for(60)
    assert max(limits_w) == 0
    alarms = [
        text for cell in range(6) for text in cluster.send_request(GetCell(cell), CellView).alarms
    ]
    expected_count = np.count_nonzero(read_export_limits_w(cluster) > 0)
    assert sum(text.endswith("above its cap") for text in alarms) == expected_count > 0


def test_offline_removed_home_blocks_after_its_lease_has_expired():
    cluster = start_cluster(CutCells(at_s=0, cells=6, link="devices"))
    cluster.run_for(60)
    start_change(cluster, compile_change(cluster, removed_homes=3), timeout_s=25)
    assert {home.is_removed for home in wait_for_stage(cluster, "aborted").blocking_homes} == {True}
