"""What limits withhold while a model change that moves their parts is held."""

import numpy as np
import polars as pl
import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.model.compiler import load_whole_grid
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.numerics.arrays import EXPORT, IMPORT, NO_GENERATION_W
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.protocol.limits import OperatorLimit
from cellvpp.protocol.messages import LimitProgress
from cellvpp.protocol.model_change import ModelView
from cellvpp.protocol.requests import DecideChange
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.limits.test_emergency_stop import STOP, get_homes, measure_generation_w
from tests.control.limits.test_enforcement import list_limits, set_limit
from tests.control.model_change.support import (
    compile_change,
    compile_tables,
    start_change,
    start_cluster,
    wait_for_stage,
)

GRID = GridSpec(homes=120, cells=6, feeders=2, solar_systems=60, batteries=40)


def hold_added_device(cluster, column):
    """Add a device in the first shard, so that the other shard's part of each limit shrinks."""
    is_absent = pl.col(column).fill_null(0) == 0
    rating_kw = pl.col(column).fill_null(0) + (is_absent & (is_absent.cum_sum() == 1)).cast(float)
    start_change(cluster, compile_tables(cluster, homes=[rating_kw]), activation="on_confirmation")
    wait_for_stage(cluster, "prepared")


def sum_import_limits_w(cluster):
    heads = [cluster.list_heads(shard.cell_group)[-1] for shard in cluster.topology.shards]
    return np.array([head.state.ledger.limits[IMPORT].clip(0).sum() for head in heads])


def test_import_limit_that_does_not_bind_lowers_no_lease_during_a_change():
    cluster = start_cluster(grid=GRID)
    hold_added_device(cluster, "ev_charger_kw")
    original_w = sum_import_limits_w(cluster)

    set_limit(cluster, feeders=(0, 1), import_limit_mw=100)

    for _ in range(24):
        cluster.run_for(0.5)
        assert (sum_import_limits_w(cluster) > 0.8 * original_w).all()


def test_wide_limit_keeps_what_a_narrow_one_withholds_during_a_change():
    cluster = start_cluster(grid=GRID)
    set_limit(cluster, "wide", feeders=(0, 1), export_limit_mw=0.03)
    set_limit(cluster, "narrow", cells=(0, 2, 4), export_limit_mw=0)
    cluster.run_for(20)
    assert list_limits(cluster).limits[1].permitted_export_mw > 0.029

    hold_added_device(cluster, "solar_kw")
    cluster.run_for(20)

    assert list_limits(cluster).limits[1].permitted_export_mw > 0.029


def compile_move_to_first_feeder(cluster, origin):
    """Move a cell from feeder `origin`. Return the model, and a mask of feeder 0's homes in it."""
    is_moved = pl.col("name") == f"cell-{2 * origin}"
    columns = {"feeder": "feeder-0", "bus": "bus-0"}
    index = compile_tables(
        cluster,
        cells=[
            pl.when(is_moved).then(pl.lit(value)).otherwise(name).alias(name)
            for name, value in columns.items()
        ],
    )
    ids = np.asarray(index.ids.homes)[slice(*index.locate_homes("feeders", [0])[:, 0])]
    return index, np.isin(cluster.topology.index.ids.homes, ids)


def get_loads_w(cluster):
    shards = cluster.fleet.machine.simulations.values()
    return np.concatenate([shard.homes.equipment.powers.load_w for shard in shards])


@pytest.mark.parametrize("origin", [1, 3], ids=["same shard", "other shard"])
def test_import_limit_reserves_the_load_that_a_held_change_moves_under_it(origin):
    grid = GridSpec(homes=240, cells=8, feeders=4, batteries=200, size_skew=0.0)
    cluster = start_cluster(grid=grid, start_time="18:00")
    old = cluster.topology.index
    assert (old.find_shard("feeders", origin).id == 0) == (origin == 1)
    index, is_covered = compile_move_to_first_feeder(cluster, origin)
    limit_w = 200_000
    set_limit(cluster, feeders=(0,), import_limit_mw=limit_w / 1e6)
    cluster.run_for(12)
    start_change(cluster, index, activation="on_confirmation")
    wait_for_stage(cluster, "prepared")

    for _ in range(6):
        heads = [cluster.list_heads(shard.cell_group)[-1] for shard in old.shards]
        leases_w = np.concatenate([head.state.ledger.limits[IMPORT].clip(0) for head in heads])
        load_w = get_loads_w(cluster)
        assert 0 < leases_w[is_covered].sum() <= limit_w - load_w[is_covered].sum()
        cluster.run_for(4)


def test_confirmation_waits_for_a_limit_that_was_set_while_the_change_was_held():
    cluster = start_cluster(grid=GRID, field=FieldSettings(polled_fraction=0.5, poll_interval_s=16))
    cluster.run_for(60)
    old, index = cluster.topology.index, compile_change(cluster, moved_cells=1)
    grown = next(new for new in index.shards if len(new.homes) > len(old.shards[new.id].homes))
    source = old.shards[1 - grown.id]
    is_moving = np.isin(source.homes, grown.homes)
    start_change(cluster, index, activation="on_confirmation")
    change = wait_for_stage(cluster, "prepared")
    head = cluster.list_heads(source.cell_group)[-1]

    def sum_moving_charges_w():
        charges_w = head.envelopes.issuer.ledger.compute_charges(head.context.now_s)
        return charges_w[EXPORT, is_moving].clip(0).sum()

    assert sum_moving_charges_w() > 0
    set_limit(cluster, feeders=(grown.feeders[0],), export_limit_mw=0)
    cluster.send_request(DecideChange(change.id, is_confirmed=True), ModelView)
    wait_for_stage(cluster, "activating", "active")

    assert sum_moving_charges_w() == 0


def test_import_limit_is_not_met_if_a_held_change_moves_more_load_under_it():
    grid = GridSpec(homes=240, cells=8, feeders=4, batteries=200, size_skew=0.0)
    cluster = start_cluster(grid=grid, start_time="18:00")
    index, is_covered = compile_move_to_first_feeder(cluster, origin=1)
    limit_w = 60_000  # the load is about 50 kW in the active model, and 67 kW in the next
    set_limit(cluster, feeders=(0,), import_limit_mw=limit_w / 1e6)
    start_change(cluster, index, activation="on_confirmation")
    wait_for_stage(cluster, "prepared")
    cluster.run_for(40)

    assert list_limits(cluster).limits[0].is_met == (
        get_loads_w(cluster)[is_covered].sum() <= limit_w
    )


@pytest.mark.parametrize("origin", [1, 3], ids=["same shard", "other shard"])
@pytest.mark.parametrize(("limit_w", "is_met"), [(60_000, False), (90_000, True)])
def test_limit_describes_the_larger_load_of_both_models_until_an_abort(origin, limit_w, is_met):
    grid = GridSpec(homes=240, cells=8, feeders=4, batteries=200, size_skew=0.0)
    cluster = start_cluster(grid=grid, start_time="18:00")
    index, is_covered = compile_move_to_first_feeder(cluster, origin)
    set_limit(cluster, feeders=(0,), import_limit_mw=limit_w / 1e6)
    start_change(cluster, index, activation="on_confirmation")
    change = wait_for_stage(cluster, "prepared")
    cluster.run_for(40)

    (view,) = list_limits(cluster).limits
    assert view.is_met == is_met
    assert 1e6 * view.load_mw == pytest.approx(get_loads_w(cluster)[is_covered].sum(), rel=0.05)
    assert (view.permitted_import_mw <= view.import_limit_mw) == is_met

    cluster.send_request(DecideChange(change.id, is_confirmed=False), ModelView)
    wait_for_stage(cluster, "aborted")
    assert list_limits(cluster).limits[0].is_met


def test_limit_is_not_met_without_a_report_from_the_shard_of_the_entering_homes():
    grid = GridSpec(homes=240, cells=8, feeders=4, batteries=200, size_skew=0.0)
    cluster = start_cluster(grid=grid, start_time="18:00")
    index, _ = compile_move_to_first_feeder(cluster, origin=3)
    set_limit(cluster, "entered", feeders=(0,), import_limit_mw=1)
    set_limit(cluster, "unchanged", feeders=(1,), import_limit_mw=1)
    start_change(cluster, index, activation="on_confirmation")
    wait_for_stage(cluster, "prepared")
    cluster.run_for(8)
    assert [view.is_met for view in list_limits(cluster).limits] == [True, True]

    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, LimitProgress) and packet.message.shard == 1
    )
    cluster.run_for(16)

    entered, unchanged = list_limits(cluster).limits
    assert (entered.is_met, entered.unreported_shard_count, unchanged.is_met) == (False, 1, True)


@pytest.mark.parametrize("is_online", [True, False])
def test_limit_set_during_a_hold_reserves_only_the_defaults_that_moving_homes_keep(is_online):
    grid = GridSpec(homes=240, cells=8, feeders=4, batteries=200, size_skew=0.0)
    cluster = start_cluster(grid=grid, start_time="12:00")
    index, _ = compile_move_to_first_feeder(cluster, origin=3)
    start_change(cluster, index, activation="on_confirmation")
    change = wait_for_stage(cluster, "prepared")
    target = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    default_w = target.state.model.pending.arrivals.defaults_w[EXPORT].clip(0).sum()
    limit_w = int(default_w) + 10_000
    if not is_online:
        cluster.network.drop_rules.append(lambda packet: isinstance(packet.message, Envelopes))

    set_limit(cluster, feeders=(0,), export_limit_mw=limit_w / 1e6)
    cluster.run_for(40)

    reserved_w = target.state.model.pending.arrivals.defaults_w[EXPORT].clip(0).sum()
    assert default_w > 10_000 and reserved_w == (0 if is_online else default_w)
    if is_online:
        assert 0.95 * limit_w < 1e6 * list_limits(cluster).limits[0].permitted_export_mw <= limit_w
        cluster.send_request(DecideChange(change.id, is_confirmed=True), ModelView)
        wait_for_stage(cluster, "active")
        cluster.run_for(30)
        assert list_limits(cluster).limits[0].is_met


def test_every_field_of_a_limit_is_known_to_the_transition():
    """A new constraint needs a case in `cap_entering_homes`, in `NextUsage` and in this file."""
    scope = {"name", "feeders", "cells", "homes", "expires_at"}
    constraints = {"export_limit_mw", "import_limit_mw", "stops_inverters"}
    assert set(OperatorLimit.__struct_fields__) == scope | constraints


def list_generating_homes(cluster, is_covered):
    generation_w = np.concatenate([measure_generation_w(cluster, shard) for shard in range(2)])
    ids = np.asarray(cluster.fleet.machine.index.ids.homes)
    return ids[(generation_w > 0) & is_covered[ids]].tolist()


@pytest.mark.parametrize("origin", [1, 3], ids=["same shard", "other shard"])
@pytest.mark.parametrize("is_stop_first", [True, False])
def test_stop_reaches_the_homes_that_a_held_change_moves_under_it(origin, is_stop_first):
    cluster = start_cluster(grid=GridSpec(homes=240, cells=8, feeders=4, size_skew=0.0))
    index, is_covered = compile_move_to_first_feeder(cluster, origin)
    assert list_generating_homes(cluster, is_covered)
    if is_stop_first:
        set_limit(cluster, feeders=(0,), **STOP)
    start_change(cluster, index, activation="on_confirmation")
    change = wait_for_stage(cluster, "prepared")
    if not is_stop_first:
        set_limit(cluster, feeders=(0,), **STOP)
        cluster.wait_until(lambda: list_limits(cluster).limits[0].is_met, 30)

    assert list_generating_homes(cluster, is_covered) == []
    cluster.send_request(DecideChange(change.id, is_confirmed=True), ModelView)
    for _ in range(30):
        cluster.run_for(1)
        assert list_generating_homes(cluster, is_covered) == []
    wait_for_stage(cluster, "active")
    assert list_limits(cluster).limits[0].is_met
    assert list_generating_homes(cluster, ~is_covered)


def test_stop_is_not_met_while_an_offline_home_that_moves_under_it_may_generate():
    grid = GridSpec(homes=240, cells=8, feeders=4, size_skew=0.0)
    cluster = start_cluster(FieldLink(at_s=50, duration_s=80, cells=8, offline=0.3), grid=grid)
    index, is_covered = compile_move_to_first_feeder(cluster, origin=1)
    set_limit(cluster, "first", feeders=(0,), **STOP)
    set_limit(cluster, "second", feeders=(1,), export_limit_mw=0)
    cluster.run_for(60)
    assert list_limits(cluster).limits[0].is_met
    start_change(cluster, index, activation="on_confirmation")
    wait_for_stage(cluster, "prepared")
    cluster.run_for(8)

    view = list_limits(cluster).limits[0]
    homes = list_generating_homes(cluster, is_covered)
    assert homes and not view.is_met and view.permitted_export_mw == 0
    assert {home.id for home in view.unacknowledged_homes} >= set(homes)
    assert view.unacknowledged_home_count == len(view.unacknowledged_homes)
    cluster.wait_until(lambda: list_limits(cluster).limits[0].is_met, 80)


@pytest.mark.parametrize("is_stop_first", [True, False])
@pytest.mark.parametrize("polled_fraction", [0.0, 1.0])
def test_stop_reaches_the_homes_that_gain_their_first_generator(polled_fraction, is_stop_first):
    field = FieldSettings(polled_fraction=polled_fraction, poll_interval_s=10)
    cluster = start_cluster(grid=GRID, field=field)
    if is_stop_first:
        set_limit(cluster, feeders=(0,), **STOP)
        cluster.wait_until(lambda: list_limits(cluster).limits[0].is_met, 60)
        assert (get_homes(cluster, 0).leases.state.held_w[EXPORT] >= 0).any()
    index = compile_tables(cluster, homes=[pl.col("solar_kw").fill_null(0).clip(1)])
    start_change(cluster, index, activation="on_confirmation")
    change = wait_for_stage(cluster, "prepared")
    if not is_stop_first:
        set_limit(cluster, feeders=(0,), **STOP)
        cluster.wait_until(lambda: list_limits(cluster).limits[0].is_met, 60)

    state = get_homes(cluster, 0).leases.state
    assert max(state.held_w[EXPORT].max(), state.default_w[EXPORT].max()) <= NO_GENERATION_W
    cluster.send_request(DecideChange(change.id, is_confirmed=True), ModelView)
    wait_for_stage(cluster, "active")


def test_stop_reaches_a_home_that_gains_its_first_generator_in_another_shard():
    cluster = start_cluster(grid=GRID, field=FieldSettings(polled_fraction=1, poll_interval_s=10))
    set_limit(cluster, feeders=(0, 1), **STOP)
    cluster.wait_until(lambda: list_limits(cluster).limits[0].is_met, 60)
    tables = tabulate_grid(load_whole_grid(cluster.topology.index, cluster.settings.store))
    first, last = tables.cells.row(0, named=True), tables.cells.row(-1, named=True)
    is_moved = pl.col("name") == first["name"]
    index = compile_tables(
        cluster,
        homes=[pl.col("solar_kw").fill_null(0).clip(1)],
        cells=[
            pl.when(is_moved).then(pl.lit(last[name])).otherwise(name).alias(name)
            for name in ("feeder", "bus")
        ],
    )
    assert len(index.shards[0].homes) < len(cluster.topology.shards[0].homes)

    start_change(cluster, index, activation="on_confirmation")
    wait_for_stage(cluster, "prepared")

    state = get_homes(cluster, 0).leases.state
    assert max(state.held_w[EXPORT].max(), state.default_w[EXPORT].max()) <= NO_GENERATION_W
