import numpy as np
import pytest

from cellvpp.grid.layout import FEEDER_PITCH_KM, apportion_total, generate_layout
from cellvpp.grid.spec import PRESETS, GridSpec


@pytest.mark.parametrize("preset", PRESETS)
@pytest.mark.parametrize("size_skew", [0.0, 1.0, 2.0])
def test_counts_are_exact(preset, size_skew):
    layout = generate_layout(GridSpec(preset=preset, size_skew=size_skew, seed=5))
    counts, home_counts = PRESETS[preset], np.diff(layout.home_start)

    assert (len(layout.cell_start) - 1, layout.cell_start[-1]) == (counts.feeders, counts.cells)
    assert home_counts.sum() == counts.homes
    totals = [counts.batteries, counts.ev_chargers, counts.solar_systems]
    assert layout.device_counts.sum(axis=0).tolist() == totals
    assert min(home_counts.min(), np.diff(layout.cell_start).min()) >= 1
    assert (layout.device_counts <= home_counts[:, None]).all()


@pytest.mark.parametrize("size_skew", [0.0, 0.5, 1.0])
def test_size_skew_is_the_lognormal_sigma(size_skew):
    layout = generate_layout(GridSpec(preset="ruvela", size_skew=size_skew))
    for starts in (layout.home_start, layout.cell_start):
        assert np.log(np.diff(starts)).std() == pytest.approx(size_skew, abs=0.15)


def test_consecutive_feeders_are_adjacent():
    layout = generate_layout(GridSpec(preset="city"))
    steps_km = np.diff(layout.position_km[layout.cell_start[:-1]], axis=0)
    assert np.abs(steps_km).max() <= 2 * FEEDER_PITCH_KM


@pytest.mark.filterwarnings("error")
def test_apportioned_parts_respect_their_maxima_at_every_total():
    generator = np.random.default_rng(1)
    weights, maximum = generator.lognormal(0, 2, 12), generator.integers(1, 30, 12)
    for total in range(maximum.sum() + 1):
        parts = apportion_total(total, weights, maximum)
        assert parts.sum() == total
        assert ((parts >= 0) & (parts <= maximum)).all()
