"""Pulses in the closed loop, on 3,000 homes."""

import numpy as np
import pytest

from cellvpp.audit.false_report import find_false_reports
from cellvpp.control.cell.tracking.commands import CommandHistory
from cellvpp.protocol.entries import Pulse
from cellvpp.protocol.gateway_frames import Setpoints
from cellvpp.simulator.targets import Target
from tests.control.cell.tracking.test_closed_loop import compute_errors_kw, get_cell_head, start_run


def test_newer_command_removes_the_end_of_a_pulse():
    history = CommandHistory(1)
    history.record_command(np.array([[1, 0, 0]]), 0.0, 12.0, Pulse(np.array([[5, 0, 0]]), 4.0))
    assert [history.sum_commands_w(time_s)[0] for time_s in (1, 4)] == [5, 1]

    history.record_command(np.array([[2, 0, 0]]), 2.0, 12.0)

    assert [history.sum_commands_w(time_s)[0] for time_s in (1, 2, 4)] == [5, 2, 2]


def test_pulse_ends_with_the_expiry_of_its_command():
    history = CommandHistory(1)
    history.record_command(np.zeros((1, 3)), 0.0, 1.0, Pulse(np.array([[5, 0, 0]]), 4.0))
    history.record_expiry(2.0)
    assert [history.sum_commands_w(time_s)[0] for time_s in (0.5, 1, 5)] == [5, 0, 0]


@pytest.mark.parametrize(("pulse_fraction", "max_miss_count"), [(0, 4), (0.5, 3), (1, 2)])
def test_step_settles_and_only_capable_homes_get_pulses(pulse_fraction, max_miss_count):
    run = start_run(92, (Target(60, -0.8),), pulse_fraction=pulse_fraction)
    frames = []
    run.cluster.network.add_observer(Setpoints, lambda packet: frames.append(packet.message))
    records = run.play_to_end()

    homes = run.cluster.fleet.machine.simulations[0].homes
    is_capable = homes.leases.pulses.is_capable[homes.equipment.table.home]
    excess_w = [frame.pulse_w - frame.change_w for frame in frames if frame.pulse_w is not None]
    assert bool(excess_w) == bool(pulse_fraction)
    assert not any(each[~is_capable].any() for each in excess_w)
    assert (compute_errors_kw(records, from_s=60) > 30).sum() <= max_miss_count
    assert list(find_false_reports(records)) == []


def test_new_head_knows_the_pulses_of_its_predecessor():
    run = start_run(80, (Target(60, -0.8),))
    cluster, group = run.cluster, run.cluster.topology.shards[0].cell_group
    cluster.run_for(60.5)
    old_head = get_cell_head(run)
    history, now_s = old_head.tracker.observer.commands, old_head.context.now_s
    expected_w = history.sum_commands_w(now_s)
    assert np.abs(expected_w - history.band_w.sum(axis=0)).sum() > 50_000
    start_s = cluster.loop.now_s

    cluster.kill_node(cluster.find_head_node(group))
    cluster.wait_until(lambda: cluster.list_heads(group))

    head = get_cell_head(run)
    then_s = head.context.now_s - (cluster.loop.now_s - start_s)
    assert head.tracker.observer.commands.sum_commands_w(then_s) == pytest.approx(expected_w, abs=2)
