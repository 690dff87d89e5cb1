"""The stored table, from samples whose signal and response are known."""

from datetime import UTC, datetime

import numpy as np
import pytest

from cellvpp.control.dispatcher.resource_state import ResourceState
from cellvpp.control.dispatcher.settlement.table import SettlementTable
from cellvpp.market.performance import compute_performance_score
from cellvpp.protocol.entries import Settled
from cellvpp.protocol.requests import ListIntervals, Refusal
from cellvpp.protocol.settlement import SampleColumn

START_S = 1_800_000_000
SIGNAL_MW = np.random.default_rng(1).uniform(-8, 8, 360)
RESPONSE_MW = 0.9 * np.roll(SIGNAL_MW, 2)


def create_entry(offset_s, signal_mw, response_mw):
    """A response of NaN is unmeasured. Each sample has one report, which is on target."""
    samples, is_measured = np.zeros((len(SampleColumn), len(signal_mw))), ~np.isnan(response_mw)
    samples[[SampleColumn.TARGET_S, SampleColumn.BASELINE_S]] = 10
    samples[SampleColumn.REQUESTED_MWS] = 10 * np.array(signal_mw)
    samples[SampleColumn.MEASURED_S] = 10 * is_measured
    samples[SampleColumn.FINAL_MWS : SampleColumn.BASELINE_S] = 10 * np.nan_to_num(response_mw)
    samples[SampleColumn.REPORT_COUNT] = 1
    samples[SampleColumn.JUDGED_COUNT :] = is_measured
    return Settled("default", START_S + offset_s, np.ascontiguousarray(samples.T, np.float32))


def create_table(response_mw=RESPONSE_MW):
    table = SettlementTable()
    for index in range(0, len(response_mw), 3):
        batch = slice(index, index + 3)
        table.add_samples(create_entry(10 * index, SIGNAL_MW[batch], response_mw[batch]))
    return table


def read_page(table, since_s=0, until_s=3600, now_s=3610):
    times = (datetime.fromtimestamp(START_S + each, UTC) for each in (since_s, until_s))
    return table.list_page(ListIntervals("default", *times), START_S + now_s)


def test_rows_and_total_have_the_energy_and_the_score_of_a_simulation_s_report():
    page, expected = (
        read_page(create_table()),
        compute_performance_score(SIGNAL_MW, RESPONSE_MW, 10),
    )

    for name, power_mw in ("requested_mwh", SIGNAL_MW), ("final_mwh", RESPONSE_MW):
        expected_mwh = power_mw.reshape(12, 30).sum(axis=1) / 360
        assert [getattr(row, name) for row in page.intervals] == pytest.approx(
            expected_mwh, abs=1e-6
        )
        assert getattr(page.total, name) == pytest.approx(expected_mwh.sum(), abs=1e-6)
    total = page.total
    parts = total.score, total.precision_score, total.correlation_score, total.delay_score
    assert parts == pytest.approx((expected.composite, *expected), abs=1e-4)
    assert {(row.status, row.delay_score) for row in page.intervals} == {("final", 0.9333)}
    assert [row.is_score_final for row in page.intervals] == [*11 * [True], False]


def test_time_without_a_final_value_is_visible_and_does_not_count_as_zero():
    response_mw = SIGNAL_MW.copy()
    response_mw[55:90] = np.nan
    page = read_page(create_table(response_mw), -300, 4200)
    earlier, _, partial, missing, *_, pending = page.intervals

    assert (earlier.status, earlier.requested_mwh, earlier.report_count) == ("missing", None, None)
    assert (partial.status, partial.final_mwh, partial.measured_s) == ("partial", None, 250)
    assert partial.measured_mwh == pytest.approx(SIGNAL_MW[30:55].sum() / 360, abs=1e-6)
    assert partial.measured_request_mwh == partial.measured_mwh != partial.requested_mwh
    assert (partial.on_target_fraction, partial.unmeasured_report_count) == (1, 5)
    assert (missing.status, missing.measured_mwh, missing.score) == ("missing", None, None)
    assert missing.requested_mwh == pytest.approx(SIGNAL_MW[60:90].sum() / 360, abs=1e-6)
    assert (pending.status, pending.final_mwh, len(page.intervals)) == ("pending", None, 14)
    assert (page.total.final_mwh, page.total.measured_s, page.total.score) == (None, 3250, 1)


def test_repeated_samples_change_nothing():
    table = create_table()
    before = read_page(table)
    table.add_samples(create_entry(0, [1] * 3, [1] * 3))
    table.add_samples(create_entry(3580, [1] * 5, [1] * 5))

    assert [row.final_mwh for row in read_page(table).intervals] == [
        row.final_mwh for row in before.intervals
    ]
    assert read_page(table, 3600, 3900).total.measured_s == 30


@pytest.mark.parametrize("gap_s", [20, 590, 600, 86_400])
def test_samples_after_an_outage_keep_their_times(gap_s):
    table = create_table(RESPONSE_MW[:45])
    table.add_samples(create_entry(450 + gap_s, [36] * 60, [36] * 60))
    start_s = (450 + gap_s) // 300 * 300 + 300
    assert read_page(table, start_s, start_s + 300, 10**6).total.final_mwh == 3
    assert read_page(table, 0, 10**6, 10**6).total.measured_s == 1050


def test_snapshot_restores_the_rows_and_the_recent_samples():
    state, restored = ResourceState(), ResourceState()
    state.settlement = create_table()
    restored.restore_snapshot(*state.create_snapshot())
    assert read_page(restored.settlement) == read_page(state.settlement)


def test_a_month_is_kept_and_read_in_pages_of_a_day():
    table, day_s = SettlementTable(), 86_400
    table.add_samples(create_entry(0, np.ones(32 * 8640), np.ones(32 * 8640)))
    page = read_page(table, 2 * day_s, 32 * day_s, 40 * day_s)

    assert (page.total.status, page.total.final_mwh) == ("final", pytest.approx(720))
    assert (len(page.intervals), page.next_since.timestamp()) == (288, START_S + 3 * day_s)
    assert read_page(table, 0, 3600).total.status == "missing"
    assert isinstance(read_page(table, 0, 32 * day_s, 40 * day_s), Refusal)
