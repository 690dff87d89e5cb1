"""The curves that a compiled model leaves energised on their defaults, solved in OpenDSS."""

from itertools import product

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.model.bundle import build_bundle
from cellvpp.numerics.arrays import EXPORT
from tests.envelopes.curves.opendss import solve_opendss_voltages_pu
from tests.grid.support import build_whole_grid

HOME_COUNT = 6


def create_script(length_m):
    return f"""
new circuit.street basekv=11 isc3=3000 isc1=2500
new transformer.t buses=[sourcebus b0] conns=[delta wye] kvs=[11 0.43] kvas=[200 200] xhl=1
new line.l bus1=b0 bus2=b1 r1=0.5 x1=0.3 r0=2.5 x0=1.2 c1=0 c0=0 length={length_m / 1000} units=km
""" + "".join(
        f"new load.h{index} phases=1 bus1=b1.{1 + (index > 3)} kv=0.23 kw=1 pf=0.95\n"
        for index in range(HOME_COUNT)
    )


def compile_street(directory, length_m, planning):
    (path := directory / "street.dss").write_text(create_script(length_m))
    spec = GridSpec(network=str(path), solar_penetration=1.0)
    spec, planning = prepare_grid(spec, planning, directory)
    return build_bundle(open_grid(spec).build(range(1)), planning)


def compute_excess_pu(bundle, length_m, is_energised):
    """Return the most by which curves take a bus beyond both its limit and load alone."""
    script, grid, excess_pu = create_script(length_m), bundle.grid, -np.inf
    default_w = bundle.compute_signed_defaults_w()[EXPORT]
    for loaded_homes, has_export in product(([], [0], [4], [0, 1, 2, 3], [4, 5]), (False, True)):
        load_w = np.zeros(HOME_COUNT)
        load_w[loaded_homes] = np.diff(
            bundle.planning.compute_load_bound_w(range(len(loaded_homes) + 1))
        )
        export_w = (default_w + load_w).clip(0, grid.homes.solar_w) * has_export
        voltage_pu, alone_pu = (
            solve_opendss_voltages_pu(script, grid, load_w, export_w, mask)
            for mask in (is_energised, np.zeros_like(is_energised))
        )
        above_pu, below_pu = voltage_pu - alone_pu.clip(1.10), alone_pu.clip(max=0.94) - voltage_pu
        excess_pu = max(excess_pu, above_pu.max(), below_pu.max())
    return excess_pu


@pytest.mark.parametrize(
    ("length_m", "planning", "allows_generation"),
    [(200, Planning(), False), (400, Planning(load_kw=0.05, load_diversity_kw=0.15), True)],
    ids=["violated-by-load", "violated-by-curves"],
)
def test_defaults_de_energise_the_curves_that_break_a_limit(
    tmp_path, length_m, planning, allows_generation
):
    bundle = compile_street(tmp_path, length_m, planning)

    assert (bundle.compute_signed_defaults_w()[EXPORT] >= 0).all() == allows_generation
    assert bundle.has_unsafe_curve.all() != allows_generation
    assert compute_excess_pu(bundle, length_m, np.ones(HOME_COUNT, np.bool_)) > 0.002
    assert compute_excess_pu(bundle, length_m, ~bundle.has_unsafe_curve) <= 0


def test_curves_stay_energised_on_a_strong_network():
    grid = build_whole_grid(seed=1, homes=300, cells=3, feeders=1)

    assert not build_bundle(grid, Planning()).has_unsafe_curve.any()
