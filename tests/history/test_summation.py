import polars as pl
import pytest

from cellvpp.history.rows import SCHEMA, add_rows, round_rows
from cellvpp.history.summation import sum_period
from cellvpp.protocol.history import Cause
from tests.history.support import create_chain, create_sample
from tests.known_issues import mark_known_issue


def select_columns(table, *names):
    assert table.schema == SCHEMA
    return table.select(names).rows()


@pytest.mark.parametrize(
    ("interval_s", "expected_s"), [(12, 300), (30, 300), (31, 279), (100, 210)]
)
def test_only_an_interval_above_30_s_is_partly_unobserved(interval_s, expected_s):
    times_s = [*range(4, 101, 12), *range(100 + interval_s, 312, 12)]
    homes = sum_period(0, list(map(create_sample, times_s)))["homes"]
    assert select_columns(homes, "observed_s", "net_export_wh") == 2 * [(expected_s, expected_s)]


def test_cell_sums_its_homes_and_shows_their_mean_coverage():
    first = create_sample(
        20, export_limit_w=[-500, 1000], voltage_mpu=[1010, 0], is_estimated=[0, 1]
    )
    second = create_sample(
        30,
        is_observed=[1, 0],
        net_export_w=[3600, 0],
        export_limit_w=[109, 0],
        voltage_mpu=[1020, 0],
    )
    tables = sum_period(0, [first, second])
    names = "observed_s", "estimated_s", "net_export_wh", "export_limit_w", "^voltage.*$"
    assert select_columns(tables["homes"], *names) == [
        (30, 0, 30, -300, 1010, 1020),
        (20, 20, 20, 1000, None, None),
    ]
    for axis in ("cells", "feeders"):
        assert select_columns(tables[axis], *names) == [(25, 10, 50, 700, 1010, 1020)]


def test_cause_and_limit_name_are_those_that_withheld_most_energy():
    names = {3: "storm", 4: "works", 9: "storm"}
    causes = [(Cause.CELL_NETWORK, 500), (-3, 200), (-4, 300), (-9, 200)]
    samples = [
        create_sample(
            10 * number, 3, limit_names=names, cause=cause, withheld_w=[power_w, -power_w, 0]
        )
        for number, (cause, power_w) in enumerate(causes, start=1)
    ]
    assert select_columns(sum_period(0, samples)["homes"], "^.*_(cause|operator_limit)$") == [
        ("operator_limit", "none", "storm", None),
        ("none", "operator_limit", None, "storm"),
        ("none", "none", None, None),
    ]


def test_home_that_moves_between_shards_keeps_its_whole_period():
    old_shard = [create_sample(time_s, 3, export_limit_w=900) for time_s in range(12, 97, 12)]
    old_shard += [create_sample(time_s, 2, 0, 2) for time_s in range(110, 312, 12)]
    new_shard = [create_sample(time_s, 2, 1) for time_s in range(10, 107, 12)]
    new_shard += [
        create_sample(time_s, 3, 1, 2, export_limit_w=900) for time_s in range(110, 312, 12)
    ]
    rows = pl.concat(sum_period(0, samples)["homes"] for samples in (old_shard, new_shard))

    assert rows.filter(id=0)["observed_s"].to_list() == [300, 300]
    moved = round_rows(add_rows(rows.filter(id=2)))
    assert select_columns(moved, "observed_s", "net_export_wh", "export_limit_w") == [
        (300, 300, 900)
    ]


@pytest.mark.parametrize("number", [2, 125])
def test_limit_number_without_a_name_counts_as_an_unnamed_operator_limit(number):
    sample = create_sample(10, limit_names={200: "storm"}, cause=-number, withheld_w=500)
    for table in sum_period(0, [sample]).values():
        rows = select_columns(table, "export_cause", "export_operator_limit")
        assert set(rows) == {("operator_limit", None)}


def test_offline_home_adds_nothing_to_the_limits_of_its_cell():
    sample = create_sample(10, 3, is_observed=[1, 1, 0], export_limit_w=[1009, 2009, 0])
    for table in sum_period(0, [sample]).values():
        assert table["export_limit_w"].sum() == 3000


@pytest.mark.parametrize("provisional_times_s", [(5,), (105,), (105, 115, 125), (305,)])
def test_near_sample_counts_instead_of_a_provisional_one(provisional_times_s):
    homes = sum_period(0, create_chain(range(-5, 316, 10), provisional_times_s))["homes"]
    assert select_columns(homes, "observed_s", "net_export_wh") == 2 * [(300, 300)]
    assert homes["estimated_s"].min() >= 5 * len(provisional_times_s)


def test_time_of_a_missing_logged_sample_is_not_observed():
    samples = create_chain(range(-5, 316, 10))
    del samples[7]
    assert sum_period(0, samples)["homes"]["observed_s"].to_list() == [290, 290]


@pytest.mark.parametrize("new_shard_delay_s", [-3, 0, 4])
def test_home_that_moves_in_a_partial_period_is_not_counted_twice(new_shard_delay_s):
    old_shard = [create_sample(time_s, 3) for time_s in range(10, 41, 10)]
    old_shard += [create_sample(time_s, 2, 0, 2) for time_s in range(50, 101, 10)]
    new_shard = [create_sample(time_s, 2, 1) for time_s in range(10, 41, 10)]
    new_times_s = 50 + new_shard_delay_s, *range(60, 101, 10)
    new_shard += [create_sample(time_s, 3, 1, 2) for time_s in new_times_s]
    rows = pl.concat(sum_period(0, samples)["homes"] for samples in (old_shard, new_shard))

    moved = round_rows(add_rows(rows.filter(id=2)))
    assert select_columns(moved, "observed_s", "net_export_wh") == [(100, 100)]


@mark_known_issue("each shard switches models at its own first sample")
def test_feeders_sum_their_cells_in_the_period_of_a_move():
    old_shard = [create_sample(time_s, 3) for time_s in range(10, 41, 10)]
    old_shard += [create_sample(time_s, 2, 0, 2) for time_s in range(50, 301, 10)]
    new_shard = [create_sample(time_s, 2, 1) for time_s in range(10, 41, 10)]
    new_shard += [create_sample(time_s, 3, 1, 2) for time_s in (54, *range(60, 301, 10))]
    feeders = pl.concat(sum_period(0, samples)["feeders"] for samples in (old_shard, new_shard))
    assert feeders["net_export_wh"].sum() == 5 * 300
