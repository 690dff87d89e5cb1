import numpy as np
import pytest

from cellvpp.errors import InputError
from cellvpp.simulator.fleet.metered_days import read_metered_days


def read_column(directory, times, values, time_title="time_s"):
    rows = (f"{time},{value}\n" for time, value in zip(times, values, strict=False))
    (path := directory / "meters.csv").write_text(f"{time_title},kw\n{''.join(rows)}")
    return read_metered_days(path, is_solar=False)


@pytest.mark.parametrize(
    ("time_title", "times", "expected"),
    [
        ("time_s", 1_782_864_000 + 1800 * np.arange(48), "time_s is Unix time"),
        ("time", ["2026-07-01T00:00Z"], "time is UTC"),
        ("timestamp_utc", ["2026-07-01 00:00"], "timestamp_utc is UTC"),
        ("time_s", np.arange(48) / 2, "seems to count hours"),
        ("time_s", np.arange(48) * 30, "seems to count hours, minutes"),
    ],
)
def test_unknown_time_of_day_is_refused(tmp_path, time_title, times, expected):
    with pytest.raises(InputError, match=expected):
        read_column(tmp_path, times, [1] * 48, time_title)


def test_short_gap_is_interpolated_and_long_gap_takes_the_nearest_day(tmp_path):
    values = np.arange(48.0)
    values[[3, 4, 30, 31, 32]] = np.nan

    profiles = read_column(tmp_path, range(48), values, "time_h")

    assert (profiles.power_w[[3, 4, 30, 31, 32], 0] / 1000).tolist() == [3, 4, 6, 7, 8]
    assert profiles.notes[-1].endswith("nearest day: kw (5)")


def test_gap_that_no_day_can_fill_is_refused(tmp_path):
    with pytest.raises(InputError, match="kw has no reading at 01:00 on day 1"):
        read_column(tmp_path, range(5), [1, "", "", "", 1], "time_h")


def test_standby_power_is_zero(tmp_path):
    assert read_column(tmp_path, [0], [-0.004]).power_w.tolist() == [[0]]
