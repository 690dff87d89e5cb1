import numpy as np
import pytest

from cellvpp.errors import InputError
from cellvpp.grid.profiles import tabulate_profiles
from cellvpp.grid.series import read_series

HEADER = "100,NEM12,202607020300,MDP1,RET1"


def build_channel(suffix, value, unit="kWh", minutes=30, quality="A", updated="20260702030000"):
    values = f"{value}," * (1440 // minutes)
    return (
        f"200,6001000011,E1E2B1,1,{suffix},N1,M1,{unit},{minutes},\n"
        f"300,20260701,{values}{quality},,,{updated},"
    )


def read_records(directory, *records, is_solar=False):
    (path := directory / "nem12.csv").write_text("\n".join(records))
    return tabulate_profiles(path, read_series(path), is_solar)


@pytest.mark.parametrize(("is_solar", "expected_w"), [(False, 1700), (True, 4000)])
def test_import_channels_are_summed_and_export_is_apart(tmp_path, is_solar, expected_w):
    channels = ("E1", 0.25), ("E2", 100, "Wh", 5), ("B1", 2), ("Q1", 9, "kVArh")
    records = (build_channel(*channel) for channel in channels)

    profiles = read_records(tmp_path, HEADER, *records, "900", is_solar=is_solar)

    assert (profiles.names, profiles.net_columns) == (["6001000011"], (0,))
    assert (profiles.times_s[0], profiles.period_s) == (0, 86_400)
    assert (profiles.power_w == expected_w).all()


def test_blank_and_null_readings_are_gaps(tmp_path):
    channel = build_channel("E1", 1, quality="V").replace("0701,1,", "0701,,")

    profiles = read_records(tmp_path, channel, "400,1,46,A,,", "400,47,48,N,,")

    assert np.flatnonzero(np.isnan(profiles.power_w)).tolist() == [0, 46, 47]


@pytest.mark.parametrize("order", [1, -1])
def test_last_update_of_a_day_counts(tmp_path, order):
    records = build_channel("E1", 1), build_channel("E1", 2, updated="20260709000000")

    assert (read_records(tmp_path, *records[::order]).power_w == 4000).all()


@pytest.mark.parametrize(
    ("records", "expected"),
    [
        ([HEADER, build_channel("E1", 1)], "lacks the end record 900"),
        ([HEADER.replace("NEM12", "NEM13"), "900"], "no NEM12 interval readings"),
        ([build_channel("E1", 1), build_channel("E1", 2)], "line 4: .* other readings .* line 2"),
        ([build_channel("E1", "x")], "line 2 is not valid NEM12"),
        ([build_channel("E1", 1, "therm")], "unit 'therm' is unknown"),
        ([build_channel("E1", 1, minutes=15).replace(",15,", ",30,")], "needs 48 readings"),
    ],
)
def test_invalid_file_is_refused_with_its_cause(tmp_path, records, expected):
    with pytest.raises(InputError, match=expected):
        read_records(tmp_path, *records)


@pytest.mark.parametrize(
    ("old", "new"),
    [("20260702030000", "2.02607E+13"), ("6001000011,E1E2B1", "60010000118,11")],
)
def test_download_with_no_header_or_saved_by_a_spreadsheet_is_read(tmp_path, old, new):
    profiles = read_records(tmp_path, build_channel("E1", 0.25).replace(old, new))

    assert profiles.power_w[:, 0].tolist() == [500] * 48


def test_event_that_starts_at_interval_zero_is_a_gap(tmp_path):
    events = "400,0,2,N,,", "400,3,48,A,,"

    profiles = read_records(tmp_path, build_channel("E1", 0.25, quality="V"), *events)

    np.testing.assert_equal(profiles.power_w[:3, 0], [np.nan, np.nan, 500])


def build_day(configuration, suffix, day, value):
    channel = build_channel(suffix, value).replace("E1E2B1", configuration)
    return channel.replace("300,20260701", f"300,2026070{day}")


@pytest.mark.parametrize(("plain_day", "expected_w"), [(1, [2000, 3000]), (3, [3000, 2000])])
def test_channel_is_zero_on_a_day_on_which_it_is_not_installed(tmp_path, plain_day, expected_w):
    days = ("E1", "E1", plain_day, 1), ("E1E2", "E1", 2, 1), ("E1E2", "E2", 2, 0.5)

    profiles = read_records(tmp_path, *(build_day(*day) for day in days))

    assert profiles.power_w[:, 0].tolist() == np.repeat(expected_w, 48).tolist()


@pytest.mark.parametrize("configurations", [("E1E2", "E1E2"), ("E1", "E2")])
def test_gap_of_one_channel_keeps_the_other_as_a_lower_bound(tmp_path, configurations):
    first, second = configurations
    days = *((first, "E1", day, 1) for day in (1, 2, 3)), *((second, "E2", n, 2) for n in (2, 3))

    profiles = read_records(tmp_path, *(build_day(*day) for day in days))

    assert np.isnan(profiles.power_w[:48]).all()
    assert dict(profiles.partial_sums_w)[0][:48].tolist() == [2000] * 48


@pytest.mark.parametrize("absent", ["E2", "B1"])
def test_listed_channel_without_readings_makes_the_others_a_lower_bound(tmp_path, absent):
    profiles = read_records(tmp_path, build_day(f"E1{absent}Q1K1", "E1", 1, 1))

    assert profiles.net_columns == (0,)
    assert any(f"lists {absent}, which has no readings" in note for note in profiles.notes)
    assert read_records(tmp_path, build_day("E1Q1K1", "E1", 1, 1)).net_columns == ()


def test_record_of_another_meter_does_not_turn_a_gap_into_zero(tmp_path):
    main = (("E1B1", suffix, day, 1) for suffix in ("E1", "B1") for day in (1, 3))
    days = *main, *(("E2", "E2", day, 1) for day in (1, 2, 3))

    profiles = read_records(tmp_path, *(build_day(*day) for day in days))

    assert np.isnan(profiles.power_w[48:96]).all()


def test_two_meters_may_share_a_suffix_only_on_the_day_of_their_exchange(tmp_path):
    records = [build_channel("E1", 2), build_channel("E1", 1, updated="20260703030000")]
    records[1] = records[1].replace("M1", "M2")
    assert (read_records(tmp_path, *records).power_w == 2000).all()

    records += [record.replace("20260701", "20260702") for record in records]
    with pytest.raises(InputError, match="meters M1 and M2 of 6001000011 share the suffix E1"):
        read_records(tmp_path, *records)
