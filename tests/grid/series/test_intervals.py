"""The start, end and length of an interval are read from the table, or the table is refused."""

from datetime import UTC, datetime, timedelta
from itertools import accumulate, pairwise
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from cellvpp.errors import InputError
from tests.grid.series.support import read_text

MIDNIGHT = datetime(2026, 7, 13)
TARIFFS = dict.fromkeys(("peak", "other"), "import")


def list_intervals(lengths_min):
    steps = (timedelta(minutes=minutes) for minutes in lengths_min)
    return list(pairwise(accumulate(steps, initial=MIDNIGHT)))


def compute_energy_kwh(start, end, power_kw=1.2):
    return power_kw * (end - start) / timedelta(hours=1)


def list_local_intervals(zone, day, length_min):
    """Return the intervals of two days, in the zone's time."""
    first, step = datetime.fromisoformat(day).replace(tzinfo=UTC), timedelta(minutes=length_min)
    times = (first + index * step for index in range(2 * 1440 // length_min + 1))
    return list(pairwise(time.astimezone(ZoneInfo(zone)).replace(tzinfo=None) for time in times))


def get_power_w(profiles, hour):
    return profiles.power_w[profiles.find_row(3600 * hour), 0]


@pytest.mark.parametrize("lengths_min", [[30] * 4 + [5] * 12, [5] * 12 + [30], [15, 10, 30, 60]])
@pytest.mark.parametrize("end_format", ["%F %T", "%H:%M"])
@pytest.mark.parametrize("early_s", [0, 1, 60])
def test_energy_is_divided_by_the_length_of_its_row(tmp_path, lengths_min, end_format, early_s):
    rows = [
        f"{start},{end - timedelta(seconds=early_s):{end_format}},{compute_energy_kwh(start, end)}"
        for start, end in list_intervals(lengths_min)
    ]

    profiles = read_text(tmp_path, "\n".join(["interval_start,interval_end,load_kwh", *rows]))

    assert profiles.times_s.tolist() == list(range(0, 60 * sum(lengths_min), 300))
    assert profiles.power_w == pytest.approx(1200)


def test_time_between_stated_intervals_is_a_gap(tmp_path):
    rows = [f"{start},{end},0.6" for start, end in list_intervals([30] * 8)[::2]]

    profiles = read_text(tmp_path, "\n".join(["interval_start,interval_end,load_kwh", *rows]))

    np.testing.assert_array_equal(profiles.power_w[:, 0], [1200, np.nan] * 3 + [1200])


@pytest.mark.parametrize(
    ("end", "options", "message"),
    [
        ("13:00", {}, "line 2: this interval of load_kwh overlaps that of line 3"),
        ("12:30", {"interval_min": 5}, "line 2: .* has 30 minutes, and not the stated 5"),
    ],
)
def test_contradictory_lengths_are_refused(tmp_path, end, options, message):
    text = f"interval_start,interval_end,load_kwh\n12:00,{end},1\n12:30,13:00,1"
    with pytest.raises(InputError, match=message):
        read_text(tmp_path, text, **options)


@pytest.mark.parametrize("layout", ["one meter", "long", "wide"])
def test_option_that_is_shorter_than_the_intervals_of_a_meter_is_refused(tmp_path, layout):
    starts = [start for start, _ in list_intervals([5] * 36)]
    if layout == "one meter":
        lines = ["interval_start,kwh", *(f"{start},1" for start in starts[:24:6] + starts[24:])]
    elif layout == "long":
        lines = ["interval_start,home,kwh", *(f"{start},x,1" for start in starts)]
        lines += [f"{start},y,1" for start in starts[::6]]
    else:
        lines = ["interval_start,x (kWh),y (kWh)"]
        lines += [f"{start},1,{'' if start.minute % 30 else 1}" for start in starts]

    with pytest.raises(InputError, match=r"regularly longer than .* and an interval_end"):
        read_text(tmp_path, "\n".join(lines), interval_min=5)


@pytest.mark.parametrize("lengths_min", [[30] * 48 + [15] * 96, [15] * 96 + [30] * 48])
def test_uneven_times_that_end_at_midnight_are_ends(tmp_path, lengths_min):
    intervals = list_intervals(lengths_min)
    rows = [f"{end},{start.day * 100 + start.hour}" for start, end in intervals]

    profiles = read_text(tmp_path, "\n".join(["timestamp,load_w", *rows]))

    assert profiles.times_s.tolist() == [
        (start - MIDNIGHT).total_seconds() for start, _ in intervals
    ]
    assert [get_power_w(profiles, hour) for hour in (18, 42)] == [1318, 1418]


def test_uneven_times_that_may_be_ends_are_refused(tmp_path):
    rows = [f"{end},1" for _, end in list_intervals([30] * 8 + [15] * 8)]
    with pytest.raises(InputError, match="could be the starts or the ends"):
        read_text(tmp_path, "\n".join(["timestamp,load_w", *rows]))


@pytest.mark.parametrize("last_time", ["23:59", "23:59:59"])
@pytest.mark.parametrize("title", ["timestamp", "interval_end"])
def test_last_minute_of_a_day_is_its_end(tmp_path, title, last_time):
    rows = [f"{end:%H:%M},{start.hour % 5}" for start, end in list_intervals([30] * 47)]

    profiles = read_text(tmp_path, "\n".join([f"{title},load_kwh", *rows, f"{last_time},1"]))

    assert [get_power_w(profiles, hour) for hour in (0, 18, 23.5)] == [0, 6000, 2000]


@pytest.mark.parametrize("length_min", [15, 60])
@pytest.mark.parametrize(
    ("zone", "day"),
    [
        ("Europe/Vienna", "2026-10-24"),
        ("Europe/Vienna", "2026-03-28"),
        ("Europe/Helsinki", "2026-10-24"),
        ("America/Santiago", "2026-04-04"),
    ],
)
@pytest.mark.parametrize("is_on_start_clock", [False, True])
@pytest.mark.parametrize("titles", ["interval_end", "interval_start,interval_end"])
def test_clock_change_is_read_with_any_labels(
    tmp_path, zone, day, length_min, titles, is_on_start_clock
):
    rows, step = [f"{titles},load_kwh"], timedelta(minutes=length_min)
    for start, end in list_local_intervals(zone, day, length_min):
        labels = [start] * ("start" in titles) + [start + step if is_on_start_clock else end]
        rows.append(",".join(map(str, [*labels, length_min / 60])))

    power_w = read_text(tmp_path, "\n".join(rows)).power_w

    assert np.isnan(power_w).sum() == (60 // length_min if day == "2026-03-28" else 0)
    assert power_w[~np.isnan(power_w)] == pytest.approx(1000)


@pytest.mark.parametrize("peak_hours", [range(18, 19), range(7, 22)])
@pytest.mark.parametrize("is_wide", [False, True])
def test_tariffs_that_alternate_are_one_series(tmp_path, peak_hours, is_wide):
    lines = ["interval_start,peak,other" if is_wide else "interval_start,channel,kwh"]
    for start, _ in list_intervals([60] * 120):
        cells = ("2,", ",1") if is_wide else ("peak,2", "other,1")
        lines.append(f"{start},{cells[start.hour not in peak_hours]}")
    options = {"columns" if is_wide else "channels": TARIFFS, "unit": "kWh"}

    profiles = read_text(tmp_path, "\n".join(lines), **options)

    expected_w = [2000 if hour in peak_hours else 1000 for hour in range(24)] * 5
    assert profiles.power_w[:, 0].tolist() == expected_w


@pytest.mark.parametrize("restart_hour", [0, 14])
def test_running_total_that_restarts_daily_is_refused(tmp_path, restart_hour):
    rows = [
        f"{start},{0.4 * ((index - restart_hour) % 24 + 1):.1f}"
        for index, (start, _) in enumerate(list_intervals([60] * 60))
    ]
    with pytest.raises(InputError, match="falls at most once a day, so it seems to be a cumul"):
        read_text(tmp_path, "\n".join(["interval_start,load_kwh", *rows]))


@pytest.mark.parametrize(("hour", "offset"), [(12, ""), (12, "+10:00"), (2, "+10:00")])
def test_row_that_is_an_hour_longer_is_no_clock_change_by_day_or_with_offsets(
    tmp_path, hour, offset
):
    rows = [
        f"{start}{offset},{end}{offset},{compute_energy_kwh(start, end)}"
        for start, end in list_intervals([30] * (2 * hour - 1) + [90] + [30] * 4)
    ]

    profiles = read_text(tmp_path, "\n".join(["interval_start,interval_end,load_kwh", *rows]))

    assert profiles.power_w == pytest.approx(1200)


@pytest.mark.parametrize("length_s", [10, 60, 120])
def test_short_interval_may_end_at_its_last_second(tmp_path, length_s):
    rows = [
        f"{start},{end - timedelta(seconds=1)},{compute_energy_kwh(start, end)}"
        for start, end in list_intervals([length_s / 60] * 10)
    ]

    profiles = read_text(tmp_path, "\n".join(["interval_start,interval_end,load_kwh", *rows]))

    assert profiles.times_s.tolist() == list(range(0, 10 * length_s, length_s))
    assert profiles.power_w == pytest.approx(1200)


@pytest.mark.parametrize("day", ["2026-04-04", "2026-10-03"])
@pytest.mark.parametrize("late_s", [1, 60])
def test_starts_after_the_previous_end_are_read_at_a_clock_change(tmp_path, day, late_s):
    rows = [
        f"{start + timedelta(seconds=late_s)},{end},0.5"
        for start, end in list_local_intervals("Australia/Sydney", day, 30)
    ]

    profiles = read_text(tmp_path, "\n".join(["interval_start,interval_end,load_kwh", *rows]))

    assert np.isnan(profiles.power_w).sum() == (2 if day == "2026-10-03" else 0)
    assert profiles.power_w[~np.isnan(profiles.power_w)] == pytest.approx(1000)
