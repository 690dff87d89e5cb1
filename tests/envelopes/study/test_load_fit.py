import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.study import study_network
from cellvpp.envelopes.study.load_fit import fit_load_bound, fit_network_load
from cellvpp.errors import InputError
from cellvpp.grid.series.options import TableOptions
from tests.grid.support import EXAMPLE_DIRECTORY, build_whole_grid

APPLIANCE_W = 7400


@pytest.fixture(scope="module", params=[1, 3])
def tiers(request):
    grid = build_whole_grid(seed=1, homes=90, cells=3, feeders=1, phases=request.param)
    return Tiers(grid, Planning())


def test_bound_covers_each_home_cell_phase_and_feeder_plus_one_appliance(tiers):
    lv, generator = tiers.grid.lv, np.random.default_rng(0)
    cells = np.arange(3).repeat(np.diff(lv.connection_start))
    load_w = generator.exponential(400, (200, 90)).astype(np.float32)
    load_w[7, (cells == 1) & (lv.connection_phases == lv.connection_phases[cells == 1][0])] = 3000
    groups = [*np.eye(90, dtype=bool), cells >= 0, *(cells == cell for cell in range(3))]
    groups += [(cells == 1) & (lv.connection_phases & mask > 0) for mask in range(1, 8)]

    bound = fit_load_bound(tiers, load_w)

    spare_w = [
        bound.compute_load_bound_w(group.sum()) - load_w[:, group].sum(axis=1).max()
        for group in groups
        if group.any()
    ]
    assert APPLIANCE_W <= min(spare_w) < APPLIANCE_W + 300


def test_homes_without_data_get_the_mean_of_the_observed_ones(tiers):
    load_w = np.full((1, 90), np.nan, np.float32)
    load_w[0, :4] = 2000

    assert fit_load_bound(tiers, load_w).compute_load_bound_w(90) >= 90 * 2000 + APPLIANCE_W


def test_data_with_no_known_load_is_refused(tiers):
    with pytest.raises(InputError, match="no home has a known load"):
        fit_load_bound(tiers, np.full((1, 90), np.nan, np.float32))


def test_lower_bounds_do_not_dilute_the_mean_of_the_observed_homes(tiers):
    load_w = np.full((1, 90), np.nan, np.float32)
    load_w[0, :4] = 2000

    assert fit_load_bound(tiers, load_w, np.nan_to_num(load_w)).load_kw >= 2


@pytest.mark.parametrize(
    ("format_rows", "expected_note"),
    [
        (lambda hour: ["day,1" if 7 <= hour < 22 else "night,4"], "tariffs that alternate"),
        (lambda hour: ["day,0", "night,0"] if hour > 5 else ["night,4"], "load in its gaps"),
        (lambda hour: ["day,4", "export,1"], "covers only its import"),
    ],
    ids=["tariffs", "gap", "export"],
)
def test_fit_covers_the_readings_of_every_meter(tmp_path, format_rows, expected_note):
    first, *others = (each.connection_point for each in study_network(EXAMPLE_DIRECTORY).envelopes)
    lines = ["interval_start,connection_point,channel,kw"]
    for hour in range(24):
        lines.append(f"2026-07-13 {hour:02}:00,{first},day,0.4")
        rows = format_rows(hour)
        lines += [f"2026-07-13 {hour:02}:00,{name},{row}" for name in others for row in rows]
    (path := tmp_path / "meters.csv").write_text("\n".join(lines))
    options = TableOptions(channels={"day": "import", "night": "import"})

    fit = fit_network_load(EXAMPLE_DIRECTORY, path, table_options=options)

    assert fit.planning.compute_load_bound_w(len(others) + 1) >= 4000 * len(others)
    assert any(expected_note in note for note in fit.notes)
