"""An exception in settlement, final values or history stops no lease and no dispatch."""

import dataclasses
from unittest.mock import patch

import pytest

from cellvpp.control.cell.change_series import ChangeReporter
from cellvpp.control.cell.history.recorder import HistoryRecorder
from cellvpp.control.dispatcher import final_values
from cellvpp.control.dispatcher.settlement.sampler import SettlementSampler
from cellvpp.errors import SafetyError
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from tests.control.dispatcher.schedule.support import list_reports
from tests.control.dispatcher.settlement.test_backlog import (
    run_until,
    settle_period,
    start_period,
)


def list_heads(cluster):
    return [cluster.list_heads(group)[-1] for group in range(cluster.topology.group_count)]


def collect_errors(cluster):
    """Replace the simulation's handler, which raises, by one that records as a real node's does."""
    errors = []
    for context in (head.context for head in list_heads(cluster)):
        context.settings = dataclasses.replace(
            context.settings, report_service_error=lambda name, _: errors.append(name)
        )
    return errors


@pytest.mark.parametrize(
    ("owner", "name", "duration_s"),
    [
        (SettlementSampler, "_create_samples", 280),
        (final_values, "_create_entry", 280),
        (ChangeReporter, "_send_selection", 8),
    ],
)
def test_exception_in_an_account_loses_no_energy_and_no_final_value(owner, name, duration_s):
    cluster = start_period()
    errors, heads = collect_errors(cluster), list_heads(cluster)

    with patch.object(owner, name, side_effect=ZeroDivisionError):
        run_until(cluster, duration_s - 8)
        assert cluster.post_target(-0.1).delivered_mw == pytest.approx(-0.1, abs=0.005)
        run_until(cluster, duration_s)
        assert cluster.send_request(GetCapacity(), Capacity).leased_home_count == 300

    row = settle_period(cluster)
    assert errors and list_heads(cluster) == heads
    assert (row.status, row.report_count) == ("final", 1)
    assert row.final_mwh == pytest.approx(-0.1 * 12 / 3600, rel=0.1)
    assert list_reports(cluster)[0].final_mw == pytest.approx(-0.1, abs=0.01)


def test_history_continues_from_its_last_sample_after_an_exception():
    cluster = start_period()
    errors, heads = collect_errors(cluster), list_heads(cluster)
    state = heads[2].state

    with patch.object(HistoryRecorder, "_read_counters", side_effect=ZeroDivisionError):
        cluster.run_for(5)
        time_s = state.sample_time.time_s
        cluster.run_for(30)
        assert cluster.post_target(-0.1).delivered_mw == pytest.approx(-0.1, abs=0.005)
        assert state.sample_time.time_s == time_s
    cluster.run_for(20)

    assert set(errors) == {"history"} and list_heads(cluster) == heads
    assert state.sample_time.time_s > time_s


def test_safety_error_in_a_service_stops_its_node():
    cluster = start_period()
    collect_errors(cluster)

    with (
        patch.object(SettlementSampler, "_create_samples", side_effect=SafetyError),
        pytest.raises(SafetyError),
    ):
        cluster.run_for(60)
