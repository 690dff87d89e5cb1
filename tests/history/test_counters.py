"""Rows from the energy counters of one home, whose true power is known at every second."""

from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.codec import ENCODER
from cellvpp.history.files import HistoryFiles
from cellvpp.history.spool import IDLE_TIMEOUT_S, SampleSpool
from cellvpp.history.store import HistoryStore
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import COUNTER_MODULUS
from cellvpp.protocol.history import compress_values
from tests.history.support import create_sample, list_paths
from tests.known_issues import mark_known_issue

START_S = 3000
TIMES_S = range(0, 921, 10)
RANDOM_W = 3600 * np.random.default_rng(1).integers(-2, 3, 1000)


def create_samples(power_w, times_s=TIMES_S, poll_s=1, offline_s=(), initial_ws=0, epoch=None):
    """Sample a home that is read every `poll_s`, at half of that period."""
    energy_ws = initial_ws + np.cumulative_sum(power_w, include_initial=True)
    samples = []
    for since_s, time_s in pairwise(times_s):
        read_s = max(time_s - (time_s - poll_s // 2) % poll_s, 0)
        is_online, counter_ws = time_s not in offline_s, energy_ws[read_s] % COUNTER_MODULUS
        sampled_w = power_w[read_s] * is_online
        sample = create_sample(
            START_S + time_s,
            1,
            is_observed=is_online,
            net_export_w=sampled_w,
            dispatched_w=sampled_w,
        )
        counters = [counter_ws, counter_ws, UNKNOWN, epoch(time_s) if epoch else 7]
        counters = np.int32([*(counters if is_online else 4 * [UNKNOWN]), 1000 * (time_s - read_s)])
        samples.append(
            replace(
                sample,
                since_s=START_S + since_s if since_s else None,
                counter_parts=[compress_values(counters[:, None])],
                read_at_s=sample.time_s,
            )
        )
    return samples


def sum_samples(root, samples):
    """Store and sum the samples as they arrive, each time in a new process. Return the rows."""
    for sample in samples:
        spool = SampleSpool(HistoryFiles(root))
        spool.store_sample(sample)
        if sample.time_s % 300 in (20, 100) or sample is samples[-1]:
            for now_s in 0, IDLE_TIMEOUT_S + 1:
                spool.finish_periods("samples/0", now_s)
    periods_s = range(START_S, START_S + 900, 300)
    return HistoryStore(HistoryFiles(root)).read_rows("homes", 0, periods_s)


def sum_periods_wh(power_w):
    return (power_w[:900].reshape(3, 300).sum(axis=1) // 3600).tolist()


def sum_with_backfill_wh(rows, name="net_export_wh"):
    return (rows[name] + rows[f"backfill_{name}"]).sum()


@pytest.mark.parametrize("initial_ws", [0, COUNTER_MODULUS - 5000, COUNTER_MODULUS // 2])
def test_rows_are_the_differences_of_counters_that_wrap(tmp_path, initial_ws):
    samples = create_samples(RANDOM_W, [0, 1, *TIMES_S[1:]], initial_ws=initial_ws)
    rows = sum_samples(tmp_path, samples)

    first_wh, *later_wh = sum_periods_wh(RANDOM_W)
    first_wh += (RANDOM_W[1] - RANDOM_W[0]) // 3600  # its first second is held
    for name in "net_export_wh", "dispatched_wh":
        assert rows[name].to_list() == [first_wh, *later_wh]
        assert rows[f"backfill_{name}"].to_list() == [0, 0, 0]
    assert rows.select("observed_s", "estimated_s").rows() == [(300, 1), (300, 0), (300, 0)]
    assert not list_paths(tmp_path, f"samples/0/{START_S}-*")


def test_period_boundary_between_two_readings_is_interpolated(tmp_path):
    power_w = np.where(np.arange(1000) < 400, 3600, -7200)
    rows = sum_samples(tmp_path, create_samples(power_w, [0, *range(4, 925, 8)]))
    assert rows["net_export_wh"].to_list() == sum_periods_wh(power_w)


@pytest.mark.parametrize("gap_s", [range(100, 200), range(250, 400), range(200, 700)])
@pytest.mark.parametrize("is_shard_down", [False, True])
def test_outage_loses_no_energy_and_counts_none_twice(tmp_path, gap_s, is_shard_down):
    power_w = RANDOM_W + 7200
    power_w[:11] = 3600
    times_s = [each for each in TIMES_S if not (is_shard_down and each in gap_s)]
    rows = sum_samples(tmp_path, create_samples(power_w, times_s, offline_s=gap_s))

    assert rows["observed_s"].sum() == 900 - len(gap_s)
    for name in "net_export_wh", "dispatched_wh":
        assert sum_with_backfill_wh(rows, name) == pytest.approx(
            sum(sum_periods_wh(power_w)), abs=1
        )
    assert rows["backfill_net_export_wh"].sum() == pytest.approx(2 * len(gap_s), rel=0.2)


@pytest.mark.parametrize("first_s", [250, 300, 310, 320])
@pytest.mark.parametrize("last_s", [590, 600, 610, 620, 630])
def test_outage_of_the_shard_keeps_its_energy_at_any_alignment(tmp_path, first_s, last_s):
    times_s = [each for each in TIMES_S if not first_s <= each <= last_s]
    rows = sum_samples(tmp_path, create_samples(np.full(1000, 3600), times_s))
    assert sum_with_backfill_wh(rows) == pytest.approx(900, abs=1)


def sum_backfill_after_outage_wh(root, mean_w, final_w, outage_s):
    power_w = np.full(outage_s + 1000, final_w)
    power_w[100 : outage_s + 100] = mean_w
    times_s = [*range(0, 101, 10), *range(outage_s + 110, outage_s + 321, 10)]
    sum_samples(root, create_samples(power_w, times_s))
    period_s = range(START_S + outage_s, START_S + outage_s + 300, 300)
    rows = HistoryStore(HistoryFiles(root)).read_rows("homes", 0, period_s)
    return rows["backfill_net_export_wh"].sum()


@pytest.mark.parametrize(("mean_w", "final_w"), [(500, 3000), (5000, 15_000), (-11_000, -11_000)])
def test_backfill_bridges_twelve_hours_at_a_homes_power(tmp_path, mean_w, final_w):
    backfill_wh = sum_backfill_after_outage_wh(tmp_path, mean_w, final_w, 12 * 3600)
    assert backfill_wh == pytest.approx(12 * mean_w, rel=0.01)


@pytest.mark.parametrize(("mean_w", "final_w", "hours"), [(40_000, 20_000, 12), (25_000, 0, 14)])
def test_counter_that_may_have_wrapped_gives_no_backfill(tmp_path, mean_w, final_w, hours):
    assert sum_backfill_after_outage_wh(tmp_path, mean_w, final_w, hours * 3600) == 0


@mark_known_issue("K22: a counter of 31 bits cannot show 12 hours of a large customer")
def test_backfill_bridges_twelve_hours_of_a_large_customer(tmp_path):
    backfill_wh = sum_backfill_after_outage_wh(tmp_path, -40_000, -40_000, 12 * 3600)
    assert backfill_wh == pytest.approx(-480_000, rel=0.01)


@mark_known_issue("K22: a checkpoint from before samples that every replica lost is not used")
def test_samples_lost_across_a_boundary_are_backfilled(tmp_path):
    samples = create_samples(np.full(1000, 3600))
    rows = sum_samples(tmp_path, samples[:25] + samples[35:])
    assert sum_with_backfill_wh(rows) == pytest.approx(900, abs=1)


def test_load_on_either_side_of_a_boundary_between_polls_gives_the_same_rows(tmp_path):
    """No reading shows which period had the load. Both are estimates, and their sum is exact."""
    early_w, late_w = np.zeros((2, 1000), np.int64)
    early_w[200:260] = late_w[340:400] = -7200
    samples = create_samples(early_w, poll_s=300)
    assert ENCODER.encode(samples) == ENCODER.encode(create_samples(late_w, poll_s=300))
    assert (sum_periods_wh(early_w), sum_periods_wh(late_w)) == ([-120, 0, 0], [0, -120, 0])

    rows = sum_samples(tmp_path, samples)

    assert rows.select("net_export_wh", "backfill_net_export_wh").rows() == [
        (0, 0),
        (-60, -60),
        (0, 0),
    ]
    assert (rows["estimated_s"] >= 230).all()


@pytest.mark.parametrize("has_new_epoch", [True, False])
def test_reset_counter_costs_one_estimated_sample(tmp_path, has_new_epoch):
    power_w = np.full(1000, 3600)
    before = create_samples(power_w, initial_ws=10**8)
    after = create_samples(power_w, initial_ws=-3600 * 395, epoch=lambda _: 7 + has_new_epoch)
    rows = sum_samples(tmp_path, before[:39] + after[39:])
    assert rows.select("net_export_wh", "backfill_net_export_wh", "estimated_s").rows() == [
        (300, 0, 10),
        (300, 0, 10),
        (300, 0, 0),
    ]


def test_home_without_counters_holds_its_samples_as_estimates(tmp_path):
    rows = sum_samples(tmp_path, create_samples(np.full(1000, 3600), epoch=lambda _: UNKNOWN))
    assert rows.select("net_export_wh", "observed_s", "estimated_s").rows() == 3 * [(300, 300, 300)]


def test_row_is_whole_only_once_it_has_the_previous_checkpoint(tmp_path):
    samples = create_samples(RANDOM_W)
    expected = sum_samples(tmp_path / "peer", samples[:62]).row(1)
    spool = SampleSpool(files := HistoryFiles(tmp_path / "new"))
    for sample in samples[30:62]:
        spool.store_sample(sample)
    spool.finish_periods("samples/0", 0)
    store, period_s = HistoryStore(files), range(START_S + 300, START_S + 600, 300)
    assert store.read_rows("homes", 0, period_s)["observed_s"].to_list() == [290]

    sum_samples(tmp_path / "earlier", samples[:32])
    [path] = list_paths(tmp_path / "earlier", f"samples/0/*-{START_S + 300}-*.counters")
    files.store_file(str(path), (tmp_path / "earlier" / path).read_bytes())
    spool.finish_periods("samples/0", 1)

    assert store.read_rows("homes", 0, period_s).rows() == [expected]


def test_spool_of_0_5_0_is_summed_together_with_new_samples(tmp_path):
    samples = create_samples(np.full(1000, 3600))
    files = HistoryFiles(tmp_path)
    for sample in samples[:20]:
        fields = [
            type(sample).__name__,
            *map(sample.__getattribute__, sample.__struct_fields__[:9]),
        ]
        content = ENCODER.encode([*fields, sample.time_s == START_S + 50])
        span_s = sample.since_s or sample.time_s, sample.time_s
        files.create_file("samples/0", *span_s, content, "sample")
    rows = sum_samples(tmp_path, samples[20:])
    assert rows.select("net_export_wh", "observed_s").rows() == 3 * [(300, 300)]


def test_energy_before_an_offline_reset_is_unobserved_in_either_history(tmp_path):
    """No reading shows what a home used between its last one and its reset."""
    idle_w, loaded_w = np.full((2, 1000), 3600)
    loaded_w[420:480] = -7200
    histories = []
    for power_w in idle_w, loaded_w:
        options = {"offline_s": range(410, 510, 10)}
        before = create_samples(power_w, **options)
        after = create_samples(
            power_w, initial_ws=-power_w[:500].sum(), epoch=lambda _: 8, **options
        )
        histories.append(before[:45] + after[45:])
    assert ENCODER.encode(histories[0]) == ENCODER.encode(histories[1])
    assert (sum_periods_wh(idle_w)[1], sum_periods_wh(loaded_w)[1]) == (300, 120)

    rows = sum_samples(tmp_path, histories[0])

    assert rows.select("observed_s", "net_export_wh", "backfill_net_export_wh").rows() == [
        (300, 300, 0),
        (200, 200, 0),
        (300, 300, 0),
    ]
