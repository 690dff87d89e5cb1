"""Times that are the ends of intervals are recognised in incomplete and reordered tables."""

import pytest

from cellvpp.errors import InputError
from cellvpp.grid.series import read_series
from cellvpp.simulator.targets import DeskTable


def list_rows(meter, hours):
    """Each reading's value is the hour in its own row."""
    return [f"{meter},2026-07-0{day},{hour:02}:00,{hour}" for day in (1, 2) for hour in hours]


def read_rows(directory, rows):
    (path := directory / "loads.csv").write_text("\n".join(["nmi,date,time,kW", *rows]))
    return read_series(path)


def get_power_kw(file, meter, time_h):
    (series,) = (each for each in file.series if each.name == meter)
    return series.power_w[series.times_s.tolist().index(3600 * time_h)] / 1000


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("missing_counts", [(0, 0), (0, 6), (6, 6)])
def test_days_that_end_at_midnight_have_interval_ends(tmp_path, missing_counts, order):
    rows = [
        row
        for meter, count in zip("ab", missing_counts, strict=True)
        for row in list_rows(meter, [*range(1, 24), 0])[: 48 - count]
    ]

    file = read_rows(tmp_path, rows[::order])

    assert [get_power_kw(file, "a", time_h) for time_h in (0, 17, 23, 24)] == [1, 18, 0, 1]


@pytest.mark.parametrize("order", [1, -1])
def test_meter_without_its_first_row_keeps_interval_starts(tmp_path, order):
    rows = [*list_rows("a", range(24))[1:24], *list_rows("b", range(24))[:24]]

    file = read_rows(tmp_path, rows[::order])

    assert [get_power_kw(file, "b", time_h) for time_h in (0, 18)] == [0, 18]


def test_starts_that_could_be_ends_are_refused_until_the_title_decides(tmp_path):
    with pytest.raises(InputError, match="could be the starts or the ends"):
        read_rows(tmp_path, list_rows("a", range(24))[1:40])

    text = (path := tmp_path / "loads.csv").read_text()
    for title, expected_kw in ("interval start", 5), ("interval end", 6):
        path.write_text(text.replace("time", title))
        assert get_power_kw(read_series(path), "a", 5) == expected_kw


def test_ranges_of_times_are_refused(tmp_path):
    rows = [f"a,2026-07-01,{hour}:00-{hour + 1}:00,1" for hour in range(15, 19)]

    with pytest.raises(InputError, match="ranges such as"):
        read_rows(tmp_path, rows)


@pytest.mark.parametrize("omitted", [slice(23), slice(10, 47)], ids=["late start", "gap"])
def test_meter_that_resumes_at_a_final_midnight_shifts_no_other(tmp_path, omitted):
    rows = list_rows("b", [*range(1, 24), 0])
    del rows[omitted]

    file = read_rows(tmp_path, [*list_rows("a", [*range(1, 24), 0]), *rows])

    assert [get_power_kw(file, "a", time_h) for time_h in (0, 17, 23)] == [1, 18, 0]


def test_undated_steps_of_power_are_starts(tmp_path):
    (path := tmp_path / "loads.csv").write_text("time,kw\n08:00,1\n16:00,2")

    assert get_power_kw(read_series(path), "", 8) == 1


def test_daily_table_without_a_midnight_is_refused(tmp_path):
    (path := tmp_path / "loads.csv").write_text("nmi,date,unit,0:30,1:00\na,2026-07-01,kW,1,2")

    with pytest.raises(InputError, match="from 0:30 could be the starts or the ends"):
        read_series(path)


def test_targets_may_start_one_interval_after_midnight(tmp_path):
    text = "timestamp,export_change_mw\n2026-07-01 00:05,1\n2026-07-01 00:10,2"
    (tmp_path / "targets.csv").write_text(text)

    desk = DeskTable(targets_file="targets.csv").read_targets_file(tmp_path)

    assert [(target.at_s, target.power_mw) for target in desk.targets] == [(0, 1), (300, 2)]
