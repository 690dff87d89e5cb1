import pytest

from cellvpp.errors import InputError
from cellvpp.grid.names import encode_names
from cellvpp.grid.profile_matching import match_profiles
from cellvpp.grid.profiles import read_csv_profiles

HOMES = encode_names(["6001000033", "0042", "Hill Road 7", "wing_w", "h11", "1"])


def match_titles(directory, *titles):
    (path := directory / "meters.csv").write_text(
        f"time_s,{','.join(titles)}\n0{',1' * len(titles)}"
    )
    return match_profiles(read_csv_profiles(path), HOMES, [9])


@pytest.mark.parametrize(
    ("title", "is_shared"),
    [("6001000033_kw", False), ("HILL road 7", False), ("home-9", False), ("home_1", True)],
)
def test_table_is_shared_only_if_it_names_no_home(tmp_path, title, is_shared):
    profiles = match_titles(tmp_path, title, "spare")

    assert profiles.is_shared == is_shared
    assert profiles.notes[-1].endswith("in turn" if is_shared else "no connection point: spare")


@pytest.mark.parametrize(
    "title",
    ["NMI 6001000033", "60010000337", "6.001E+09", "42", "hill_road_7", "wing_w", "load h11"],
)
def test_title_that_resembles_a_home_is_refused(tmp_path, title):
    with pytest.raises(InputError, match="must equal its home's"):
        match_titles(tmp_path, title)
