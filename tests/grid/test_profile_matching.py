import pytest

from cellvpp.errors import InputError
from cellvpp.grid.names import encode_names
from cellvpp.grid.profile_matching import HomeKeys, match_profiles
from cellvpp.grid.profiles import read_csv_profiles
from cellvpp.grid.series.options import TableOptions

HOMES = HomeKeys(encode_names(["6001000033", "0042", "Hill Road 7", "h11", "1"]), [9])


def match_text(directory, text, assign_in_turn=False):
    (path := directory / "meters.csv").write_text(text)
    options = TableOptions(unit="kW", assign_in_turn=assign_in_turn)
    return match_profiles(path, read_csv_profiles(path, HOMES, options), HOMES, assign_in_turn)


def format_long_table(*names):
    return "time_s,nmi,kw\n" + "".join(f"0,{name},1\n" for name in names)


@pytest.mark.parametrize("name", ["6001000033", "HILL road 7", "home-9"])
def test_meter_of_no_home_is_listed(tmp_path, name):
    profiles = match_text(tmp_path, format_long_table(name, "spare"))

    assert not profiles.is_shared
    assert profiles.notes[-1].endswith("no connection point: spare")


@pytest.mark.parametrize(
    "text", ["time_s,L1,L2\n0,1,1", "time_s,home-8,h12\n0,1,1", format_long_table("m", "n")]
)
def test_profiles_go_to_other_homes_only_on_request(tmp_path, text):
    with pytest.raises(InputError, match="--assign-in-turn"):
        match_text(tmp_path, text)

    assert match_text(tmp_path, text, assign_in_turn=True).is_shared


def test_only_series_of_a_table_without_meters_is_for_every_home(tmp_path):
    assert match_text(tmp_path, "time_s,import_kw,export_kw\n0,1,0").is_shared


@pytest.mark.parametrize(
    "name", ["NMI 6001000033", "60010000337", "6.001E+09", "42", "hill_road_7", "load h11"]
)
def test_name_that_resembles_a_home_is_refused(tmp_path, name):
    with pytest.raises(InputError, match="must equal its home's"):
        match_text(tmp_path, format_long_table("1", name))
    with pytest.raises(InputError, match="nor a home's name"):
        match_text(tmp_path, f"time_s,1,{name}\n0,1,1")
