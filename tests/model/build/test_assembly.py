import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.violations import UnsafeNetworkError
from cellvpp.grid.model import FIXED_GENERATION_W, FIXED_ROW_COUNT
from cellvpp.model.build.assembly import assemble_arrays, build_models
from cellvpp.model.register import get_register
from cellvpp.numerics.arrays import EXPORT
from tests.envelopes.model_support import (
    build_preset,
    build_single_cell,
    create_planning,
    study_limits,
)


def test_defaults_are_capped_by_the_planning_and_by_the_devices():
    grid = build_preset(seed=7)
    defaults_w = build_models(grid, Planning())[1].default_limits_w
    assert (defaults_w <= np.minimum(get_register(grid).installed_w, 1500)).all()
    assert np.median(defaults_w[EXPORT]) == 1500


def test_weak_cell_reserves_half_of_its_capacity_for_defaults():
    grid = build_single_cell([-1], [1e-4], home_bus=[0])
    defaults_w = build_models(grid, create_planning())[1].default_limits_w
    assert defaults_w[EXPORT, 0] == pytest.approx((1.1**2 - 1) / 2e-4 / 2, rel=0.05)


def test_fixed_generation_takes_export_capacity():
    grid = build_single_cell([-1], [1e-5], home_bus=[0])
    fixed_power = np.zeros((FIXED_ROW_COUNT, 1, 1), np.float32)
    fixed_power[FIXED_GENERATION_W] = 4000
    grid = grid._replace(lv=grid.lv._replace(fixed_power=fixed_power))
    limits_w = study_limits(grid, create_planning(), 30_000)
    assert 6700 < limits_w[EXPORT, 0] <= 1.1 * 0.1 / 1e-5 - 4000


@pytest.mark.parametrize(
    ("changes", "rating_va", "kind", "bus"),
    [
        ({"load_kw": 20}, 1e9, "undervoltage", 1),
        ({"source_voltage_pu": (1.0, 1.11)}, 1e9, "overvoltage", 0),
        ({"load_kw": 2}, [1e9, 1000], "overload", 1),
    ],
)
def test_network_that_is_unsafe_without_devices_is_refused_by_bus(changes, rating_va, kind, bus):
    grid = build_single_cell([-1, 0], [1e-6, 4e-6], home_bus=[1], rating_va=rating_va)
    with pytest.raises(UnsafeNetworkError, match=f"{kind} of [^;]* at bus {bus} of cell 0") as info:
        assemble_arrays(grid, create_planning(**changes))
    assert ("lv", 0, bus, kind) in [violation[:4] for violation in info.value.violations]
