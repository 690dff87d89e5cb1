"""Changes on a three-phase grid whose planning bounds allow no export, in the realistic field."""

import numpy as np
import pytest

from cellvpp.audit.records import Lapses, Violation
from cellvpp.control.model_change.next_bounds import MeasuredBounds, Observation
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.grid.spec import GridSpec
from cellvpp.model.physics_digest import mark_unchanged_feeders
from cellvpp.model.proposal import check_withholding
from cellvpp.numerics.arrays import EXPORT
from cellvpp.protocol.model_change import ModelView
from cellvpp.protocol.requests import DecideChange
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.model_change.support import (
    compile_change,
    get_model,
    list_faults,
    start_change,
    start_cluster,
    wait_for_stage,
)
from tests.control.model_change.test_changes import collect_state

GRID = GridSpec(homes=600, cells=6, feeders=4, phases=3)


def sum_export_limits_w(cluster):
    """Return each feeder's total in the newest round."""
    totals_w = []
    for shard in cluster.topology.shards:
        cluster.find_head_node(shard.cell_group)
        head = cluster.list_heads(shard.cell_group)[-1]
        index = head.context.topology.index
        feeders = index.get_positions(index.shards[shard.id], "feeders")
        home_start = index.layout.home_start[index.layout.cell_start[feeders]]
        limits_w = head.state.ledger.limits[EXPORT].clip(0)
        totals_w.extend(np.add.reduceat(limits_w, home_start - home_start[0]))
    return np.array(totals_w)


@pytest.mark.parametrize(
    ("edits", "fraction", "unchanged_count"),
    [
        ({"added_homes": 1}, 0.9, 3),
        ({"replaced_transformers": 1}, 0.9, 3),
        ({"replaced_transformers": 1, "added_solar_systems": 30}, 0.85, 0),
    ],
)
def test_changed_and_unchanged_feeders_keep_their_leases(edits, fraction, unchanged_count):
    cluster = start_cluster(grid=GRID, field=FieldSettings(model="realistic"))
    cluster.run_for(32)
    initial_w = sum_export_limits_w(cluster)
    assert (initial_w > 50_000).all()
    index = compile_change(cluster, **edits)
    is_unchanged = np.concatenate(
        list(map(mark_unchanged_feeders, cluster.topology.shards, index.shards))
    )
    assert np.count_nonzero(is_unchanged) == unchanged_count
    start_change(cluster, index)
    for _ in range(22):
        least_w = (fraction if cluster.fleet.machine.index.version == 2 else 0.9) * initial_w
        cluster.run_for(2)
        assert (sum_export_limits_w(cluster) > least_w).all()
    assert (sum_export_limits_w(cluster) > 0.9 * initial_w).all()
    assert get_model(cluster).version == 2
    assert list_faults(cluster, Violation) == []
    assert not any(record.unforced_count for record in list_faults(cluster, Lapses))


def test_leases_fall_only_as_far_as_the_readings_on_a_weaker_network_require():
    cluster = start_cluster(grid=GRID, field=FieldSettings(model="realistic"))
    cluster.run_for(12)  # until the limits have grown with their credit
    initial_w = sum_export_limits_w(cluster).sum()
    index = compile_change(cluster, replaced_transformers=6, transformer_factor=0.4)
    start_change(cluster, index, activation="on_confirmation")
    change = wait_for_stage(cluster, "prepared")
    prepared_w = sum_export_limits_w(cluster).sum()
    assert 0.2 * initial_w < prepared_w < 0.9 * initial_w
    cluster.send_request(DecideChange(change.id, is_confirmed=True), ModelView)
    wait_for_stage(cluster, "active")
    cluster.run_for(8)
    assert list_faults(cluster, Violation) == []


def test_defaults_fit_the_next_model_although_load_alone_leaves_no_room():
    cluster = start_cluster(grid=GRID)
    head = cluster.list_heads(cluster.topology.shards[1].cell_group)[-1]
    model, defaults_w = head.model, head.model.cells.signed_defaults_w
    homes = np.arange(defaults_w.shape[1], dtype=np.int32)
    bounds = MeasuredBounds(model, model, homes)
    readings = Readings.from_load(model.tiers, np.full_like(homes, 5000))
    observation = Observation(readings, readings.voltage_pu, head.envelopes.sample.rows)
    list(bounds.update_rows(observation, np.ones(model.grid.cell_count, bool), defaults_w))

    feeders = np.arange(model.grid.feeder_count, dtype=np.int32)
    rating_factor = np.ones(len(feeders), np.float32)
    assert bounds.evaluate_fit(rating_factor, defaults_w, feeders).all()
    assert not bounds.evaluate_fit(rating_factor, defaults_w + 1000, feeders).any()


def test_leases_tolerate_more_noise_the_longer_a_preparation_lasts():
    """With a fixed margin, the noisiest of many feeders would never be ready."""
    cluster = start_cluster(grid=GridSpec(homes=600, cells=6, feeders=2))
    head = cluster.list_heads(cluster.topology.shards[1].cell_group)[-1]
    model, sample, feeders = head.model, head.envelopes.sample, np.zeros(1, np.int32)
    homes, rating_factor = np.arange(model.grid.home_count, dtype=np.int32), np.ones(1, np.float32)
    bounds, defaults_w = MeasuredBounds(model, model, homes), model.cells.signed_defaults_w

    def run_round(rise_pu):
        residual_pu = np.full(len(homes), 0.01 + rise_pu, np.float32)
        observation = Observation(sample.readings, residual_pu, sample.rows)
        list(bounds.update_rows(observation, np.ones(model.grid.cell_count, bool), defaults_w))
        return bounds.reduce_leases(rating_factor, defaults_w, model.register.installed_w)

    def find_tolerated_rise_pu(limits_w):
        for rise_pu in np.arange(0, 0.03, 0.0005):
            run_round(rise_pu)
            if not bounds.evaluate_fit(rating_factor, limits_w, feeders).item():
                return rise_pu
        raise AssertionError("the leases fit every rise")

    first_w, *_, last_w = (run_round(0.0) for _ in range(40))
    assert 0 < find_tolerated_rise_pu(first_w) < find_tolerated_rise_pu(last_w) - 0.003


def test_adding_one_home_to_a_three_phase_grid_needs_no_option_and_keeps_the_export():
    cluster = start_cluster(
        grid=GridSpec(homes=1200, cells=6, feeders=2, phases=3), is_watched=False
    )
    cluster.run_for(40)
    index, store = compile_change(cluster, added_homes=1), cluster.settings.store
    check_withholding(cluster.topology.index, index, store)
    start_change(cluster, index)

    totals_w = []
    for _ in range(30):
        totals_w.append(collect_state(cluster, lambda homes: homes.equipment.powers.actual_w).sum())
        cluster.run_for(1)

    assert cluster.fleet.machine.index.version == index.version
    assert min(totals_w) > 0.9 * totals_w[0]


def test_direct_homes_keep_their_leases_while_a_change_waits_for_polled_ones():
    field = FieldSettings(model="realistic", polled_fraction=0.85, poll_interval_s=100)
    grid = GridSpec(homes=1200, cells=6, feeders=2, phases=3)
    cluster = start_cluster(grid=grid, field=field, start_time="12:30")
    cluster.run_for(120)
    initial_w = sum_export_limits_w(cluster)
    start_change(cluster, compile_change(cluster, added_solar_systems=4))

    for _ in range(10):
        cluster.run_for(4)
        assert (sum_export_limits_w(cluster) > 0.85 * initial_w).all()

    cluster.wait_until(lambda: cluster.fleet.machine.index.version == 2, 600)
    assert list_faults(cluster, Violation) == []
