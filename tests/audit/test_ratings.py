import numpy as np
import pytest

from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.audit.ratings import compute_loadings
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec


def scale_reverse_currents(flow, derating):
    """Return currents that load the forward ratings as those of `flow` load either rating."""
    current_pu = flow.current_pu.reshape(len(derating), -1)
    direction = (flow.voltage_pu / abs(flow.voltage_pu)).reshape(current_pu.shape)
    reverse_pu = ((current_pu / direction).real.mean(axis=1) / (1 - derating))[:, None]
    is_scaled = (reverse_pu > abs(current_pu)) & (derating > 0)[:, None]
    return np.where(is_scaled, reverse_pu * direction, current_pu)


@pytest.mark.parametrize("phase_count", [1, 3])
@pytest.mark.parametrize("mean_w", [-1000, 100, 2000])
def test_derated_loadings_equal_those_of_scaled_currents(phase_count, mean_w):
    grid = open_grid(GridSpec(homes=300, cells=6, feeders=1, phases=phase_count), 0, 0).build(
        range(1)
    )
    generator, rating_va = np.random.default_rng(3), grid.mv.rating_va
    derating = generator.choice(np.float32([0, 0.1, 0.6]), len(rating_va))
    grid = grid._replace(
        mv=grid.mv._replace(neutral_rating_va=rating_va / 2),
        substations=grid.substations._replace(reverse_derating=derating),
    )
    active_w = generator.normal(mean_w, 2000, grid.home_count).astype(np.float32)
    injections = Injections(active_w, active_w / 4, grid.source_voltage_pu, (0.0, 0.0))
    solution = PowerFlow(grid).solve_feeders(injections, range(1))

    _, loading = compute_loadings(grid, solution, range(1))

    current_pu = scale_reverse_currents(solution.mv, derating)
    expected = [
        abs(current_pu).max(axis=1) / rating_va,
        2 * abs(current_pu.sum(axis=1)) / rating_va,
    ]
    np.testing.assert_allclose(loading, expected[:phase_count], rtol=1e-4, atol=1e-6)
