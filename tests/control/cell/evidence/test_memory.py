from datetime import timedelta
from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.codec import ENCODER
from cellvpp.control.cell.evidence.memory import EvidenceMemory
from cellvpp.control.cell.evidence.record import EvidenceRecord, SentLeases
from cellvpp.control.cell.state import CellState
from cellvpp.grid.model import POLLED_CLASS
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import BATTERY, KIND_COUNT
from cellvpp.protocol.entries import AcceptedRevision, AcceptedShares, CommandTerms
from cellvpp.simulator.field_events import CutCells, FieldLink
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.estimation.test_estimates import LOAD_NOISE_MW, check_range, measure_change_mw


@pytest.fixture(scope="module")
def head():
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=60, cells=1, feeders=1)))
    cluster.wait_until_ready()
    return cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]


def create_band_w(battery_w):
    band_w = np.zeros((1, KIND_COUNT), np.int32)
    band_w[0, BATTERY] = battery_w
    return band_w


def create_terms(head, command_w, age_s=0.0):
    """The wall clock of the result is an hour slow."""
    time = head.context.create_log_time()
    time = time._replace(time_s=time.time_s - age_s, unix_s=time.unix_s - 3600)
    return CommandTerms(time, 12.0, np.ones(1, np.bool_), command_w, 0, 0)


def create_state(head, commands_w, gap_s=4):
    """Return a state that has applied one dispatch for each of the battery `commands_w`."""
    state = CellState(head.model.shard)
    state.ledger = head.state.ledger
    for index, command_w in enumerate(commands_w):
        shares = AcceptedShares(
            index + 1,
            np.ones(1, np.bool_),
            np.array([command_w], np.int32),
            band_w=create_band_w(command_w),
            command=create_terms(head, command_w, gap_s * (len(commands_w) - 1 - index)),
        )
        state.apply(ENCODER.encode(shares))
    return state


def restore_state(head, state):
    restored = CellState(head.model.shard)
    restored.restore_snapshot(state.create_snapshot())
    return restored


def restore_record(head, state, **columns):
    """Return the record that a head starts with, if the register has `columns`."""
    register, ledger = head.model.register._replace(**columns), head.envelopes.issuer.ledger
    parts = {name: getattr(head.model, name) for name in ("shard", "grid", "cells", "devices")}
    model = SimpleNamespace(register=register, **parts)
    record = EvidenceRecord(head.context, model, head.telemetry)
    leases = SentLeases(ledger.limits, ledger.defaults, ledger.limits, None, None)
    EvidenceMemory(head.context, state, model, record).restore_evidence(leases)
    return record


def sum_inherited_w(head, state, homes=np.s_[:], **columns):
    """Return the expected, lowest and highest sum of `homes`, with `columns` in the register."""
    commands = restore_record(head, state, **columns).evidence.commands
    sums_w = [each[homes].sum() for each in (commands.held_w, commands.low_w, commands.high_w)]
    return pytest.approx(sums_w, abs=len(commands.held_w))


def test_setpoints_go_to_the_gateway_that_has_the_batteries(head):
    has_battery = head.model.register.battery_w > 0
    state, gateway = create_state(head, [9000]), has_battery.astype(np.int32)
    assert sum_inherited_w(head, state, has_battery, gateway=gateway) == [9000, 0, 9000]
    assert sum_inherited_w(head, state, ~has_battery, gateway=gateway) == [0, 0, 0]


def test_one_gateway_may_hold_the_whole_command_up_to_its_ratings(head):
    gateway, battery_w = (np.arange(60) < 6).astype(np.int32), np.full(60, 1000, np.int32)
    for command_w, low_w in ((-9000, -9000), (-30_000, -12_000)):
        state = create_state(head, [command_w])
        sums_w = sum_inherited_w(head, state, np.s_[:6], gateway=gateway, battery_w=battery_w)
        assert sums_w == [command_w / 10, low_w, 0]


@pytest.mark.parametrize(
    ("column", "value"), [("lease_class", POLLED_CLASS), ("is_opted_out", True)]
)
def test_homes_that_take_no_setpoints_inherit_none(head, column, value):
    values = getattr(head.model.register, column).copy()
    values[:30] = value
    columns = {column: values, "battery_w": np.full(60, 1000, np.int32)}
    state = create_state(head, [9000])
    assert sum_inherited_w(head, state, np.s_[30:], **columns) == [9000, 0, 9000]


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize(("stop_count", "low_w"), [(1, -9000), (3, -9000), (4, 0)])
def test_range_covers_earlier_dispatches_until_they_expire(head, stop_count, low_w, is_restored):
    state = create_state(head, [-9000] + [0] * stop_count)
    state = restore_state(head, state) if is_restored else state
    assert sum_inherited_w(head, state) == [0, low_w, 0]


@pytest.mark.parametrize("stop_count", [10, 100])
def test_range_covers_earlier_dispatches_of_a_fast_desk(head, stop_count):
    state = create_state(head, [-9000] + [0] * stop_count, gap_s=0.1)
    assert sum_inherited_w(head, state) == [0, -9000, 0]


def test_steady_target_has_no_wider_range_after_a_snapshot(head):
    state = restore_state(head, create_state(head, [9000] * 6))
    assert sum_inherited_w(head, state) == [9000, 0, 9000]


@pytest.mark.parametrize("is_restored", [False, True])
def test_range_covers_every_revision(head, is_restored):
    state = create_state(head, [3000])
    for revision, command_w in enumerate((9000, -2000, 4000), 1):
        terms = create_terms(head, command_w)
        state.apply(ENCODER.encode(AcceptedRevision(1, revision, create_band_w(command_w), terms)))
    state = restore_state(head, state) if is_restored else state
    assert sum_inherited_w(head, state) == [4000, -2000, 9000]


@pytest.mark.parametrize("is_dated", [False, True])
def test_range_covers_expired_commands_of_an_unknown_clock(head, is_dated):
    """After a restart of all nodes, or in a log of 0.5.0, only a wall clock dates them."""
    state, terms = create_state(head, []), create_terms(head, -9000)
    terms = terms._replace(logged_at=terms.logged_at._replace(boot_id=1))
    shares = AcceptedShares(
        *(1, terms.addressed, np.array([-9000], np.int32)),
        band_w=create_band_w(-9000),
        accepted_at=head.context.settings.read_wall_clock() - timedelta(hours=1),
        command=terms if is_dated else None,
    )
    state.apply(ENCODER.encode(shares))
    commands, now_s = restore_record(head, state).evidence.commands, head.context.now_s
    assert commands.low_w @ (commands.sent_expiry_s == now_s + 12) == pytest.approx(-9000, abs=60)
    assert commands.held_w @ (commands.held_expiry_s > now_s) == 0


def test_log_keeps_the_commands_of_one_response_time(head):
    assert len(create_state(head, [1000] * 100).commands) == 17


@pytest.mark.parametrize("is_restored", [False, True])
def test_new_head_has_the_evidence_on_each_offline_home(is_restored):
    events = [FieldLink(at_s=at_s, duration_s=30, offline=0.2) for at_s in (1, 13, 25)]
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=300, cells=3, feeders=1), events=events))
    cluster.wait_until_ready()
    cluster.start_scenario()
    for _ in range(9):
        cluster.post_target(-0.2)
        cluster.run_for(4)
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    old = head.envelopes.offering.record
    new = restore_record(head, restore_state(head, head.state) if is_restored else head.state)
    homes = np.flatnonzero(~old.is_offering)
    assert len(homes) > 30
    np.testing.assert_array_equal(new.is_offering, old.is_offering)
    old_arrays, new_arrays = (
        (*each.evidence.leases, *each.evidence.readings) for each in (old, new)
    )
    for actual, expected in zip(new_arrays, old_arrays, strict=True):
        np.testing.assert_allclose(actual[..., homes], expected[..., homes], rtol=0, atol=0.01)


@pytest.fixture(scope="module")
def missed_stop():
    """Return the report and the true change after a cut, a stop and a failover."""
    grid, events = GridSpec(homes=1800, cells=9, feeders=3), [CutCells(at_s=0.5, cells=6)]
    cluster = VirtualCluster(Scenario(grid=grid, start_time="02:00", events=events))
    cluster.wait_until_ready()
    cluster.run_for(12)
    cluster.start_scenario()
    cluster.post_target(-3)
    cluster.run_for(1)
    cluster.post_target(0)
    cluster.run_for(2)
    cluster.kill_node(cluster.find_head_node(cluster.topology.shards[0].cell_group))
    cluster.run_for(2)
    report = cluster.post_target(0)
    cluster.run_for(3.5)
    true_mw = measure_change_mw(cluster)
    assert true_mw < -1
    return report, true_mw


def test_range_covers_homes_that_missed_the_stop_before_a_failover(missed_stop):
    check_range(*missed_stop)


def test_overshoot_counts_homes_that_missed_the_stop_before_a_failover(missed_stop):
    report, true_mw = missed_stop
    assert report.overshoot_mw == pytest.approx(-true_mw, abs=LOAD_NOISE_MW)
