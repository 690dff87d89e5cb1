import tempfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from cellvpp.errors import InputError
from cellvpp.grid.model import FIXED_GENERATION_W, FIXED_LOAD_W
from tests.grid.support import EXAMPLE_DIRECTORY, LIGHT_LOAD, copy_example, import_file

HILL_LOOP = "tie,hill-3,hill-4,0.02,0.01,100"


def test_one_error_lists_every_defect(tmp_path):
    network = copy_example(
        tmp_path,
        buses=["shed,0.415", "mill-1,0.415", "barn,0.415"],
        branches=[HILL_LOOP, "typo,mill-3,mil-4,0.1,0.1,50", "negative,mill-3,barn,-0.1,0.1,50"],
        homes=["stranded,shed,A", "odd,mill-1,X"],
    )
    with pytest.raises(InputError) as raised:
        import_file(network)

    for cause, element in (
        ("meshed", "tie"),
        ("meshed", "hill-line-3"),
        ("no supply", "stranded (bus shed)"),
        ("not in buses.csv", "mil-4 (typo)"),
        ("repeated name", "mill-1"),
        ("resistance >= 0", "negative"),
        ("phases must be", "odd (X)"),
    ):
        assert any(cause in line and element in line for line in str(raised.value).splitlines())


def test_long_refusal_is_shortened_and_written_to_a_new_file(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    network = copy_example(tmp_path, homes=[f"home-{index},nowhere,A" for index in range(5000)])
    paths = set()
    for _ in range(2):
        with pytest.raises(InputError, match=r"no supply: home-0 .* and 4,997 more") as raised:
            import_file(network)
        assert len(str(raised.value)) < 1000
        paths.add(Path(str(raised.value).partition("The full list is in ")[2]))

    assert [path.read_text().count("home-") for path in paths] == [5000, 5000]


def test_follow_on_defects_are_omitted(tmp_path):
    network = copy_example(
        tmp_path,
        buses=["lane,0.415", "hut,0.415"],
        branches=["typo,mil-3,lane,0.1,0.1,50", "service,lane,hut,0.1,0.1,50"],
        homes=["hermit,hut,A"],
    )
    with pytest.raises(InputError) as raised:
        import_file(network, skip_invalid_cells=True)

    assert str(raised.value) == "invalid network:\n- not in buses.csv: mil-3 (typo)"


def test_skipped_cell_remains_as_uncontrolled_power(tmp_path):
    network = copy_example(tmp_path, branches=[HILL_LOOP])
    with pytest.raises(InputError, match="--skip-invalid-cells"):
        import_file(network)
    whole = import_file(EXAMPLE_DIRECTORY).source.grid

    imported = import_file(network, skip_invalid_cells=True)

    grid = imported.source.grid
    assert (grid.cell_count, grid.home_count) == (1, 18)
    solar_w, battery_w, _, ev_w = (
        a.sum() - b.sum() for a, b in zip(whole.homes, grid.homes, strict=True)
    )
    added = (grid.mv.fixed_power - whole.mv.fixed_power).sum(axis=(1, 2))
    loss_w = 2184  # `test_area_losses.py` compares such losses with OpenDSS
    assert added[FIXED_LOAD_W] == pytest.approx(12 * 1000 + battery_w + ev_w + loss_w, abs=1)
    assert added[FIXED_GENERATION_W] == pytest.approx(solar_w + battery_w)
    assert "hill-transformer (12 connection points)" in imported.notes[-1]


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ({"branches": ["ring,dairy,hill-tee,1,1,2000"]}, "meshed.*ring"),
        (
            {"buses": ["second,11,1.0"], "branches": ["infeed,second,dairy,1,1,2000"]},
            "two sources.*substation and second",
        ),
    ],
)
def test_defect_above_the_cells_cannot_be_skipped(tmp_path, rows, message):
    with pytest.raises(InputError, match=message):
        import_file(copy_example(tmp_path, **rows), skip_invalid_cells=True)


def test_cells_that_are_tied_together_are_skipped_together(tmp_path):
    network = copy_example(
        tmp_path,
        buses=["farm,0.415"],
        branches=["tie,hill-3,mill-3,0.02,0.01,100", "farm-transformer,dairy,farm,0.04,0.1,50"],
        homes=["farmhouse,farm,A"],
    )
    imported = import_file(network, skip_invalid_cells=True)
    assert imported.source.names.homes.tolist() == ["farmhouse"]


def test_other_nominal_voltage_names_the_option():
    with pytest.raises(InputError, match=r"240 V line to neutral.*--nominal-voltage-v"):
        import_file(EXAMPLE_DIRECTORY, replace(LIGHT_LOAD, nominal_voltage_v=120.0))


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("network.xlsx", "is not an OpenDSS master file"),
        ("network.dss", "OpenDSS cannot read"),
        ("network.json", "not a valid pandapower file"),
        ("network.csv", "buses.csv"),
    ],
)
@pytest.mark.parametrize("content", ["", "not a network", '{"a": 1}'])
def test_file_that_is_no_network_is_refused(tmp_path, name, message, content):
    with pytest.raises(InputError, match="does not exist"):
        import_file(tmp_path / name)
    (tmp_path / name).write_text(content)
    with pytest.raises(InputError, match=message):
        import_file(tmp_path / name)
