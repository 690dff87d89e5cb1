"""Small grids for the tests of the envelope models."""

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import converge_limits
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.envelopes.safety.planned_state import bound_state
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.study.refinement import allocate_study
from cellvpp.grid.ids import create_ids
from cellvpp.grid.model import Forest, Grid, Homes
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.assembly import build_models


def create_planning(**changes):
    """Return planning values with no uncontrolled load and an exact source voltage."""
    return Planning(**{"load_kw": 0, "load_diversity_kw": 0, "source_tolerance_pu": 0} | changes)


def build_preset(seed):
    spec = GridSpec(seed=seed, homes=3000, cells=16, feeders=2, size_skew=1.0)
    return open_grid(spec).build(range(2))


def list_indices(count):
    return np.arange(count, dtype=np.int32)


def create_demand(grid, request_w, need_w=0):
    shape = (2, grid.home_count)
    return Demand(np.full(shape, need_w, np.int32), np.full(shape, request_w, np.int32))


def plan_limits(grid, planning, demand):
    """Return a cluster's limits at the planning bounds."""
    tiers, (feeders, cells) = Tiers(grid, planning), build_models(grid, planning)
    networks = feeders.arrays.network, cells.arrays.network
    state = bound_state(tiers, *networks, feeders.arrays.source_squares)
    return converge_limits(tiers, state, demand, cells.default_limits_w, demand.request_w).limits_w


def study_limits(grid, planning, request_w):
    request_w = create_demand(grid, request_w).request_w
    tiers, (feeders, cells) = Tiers(grid, planning), build_models(grid, planning)
    networks = feeders.arrays.network, cells.arrays.network, feeders.arrays.source_squares
    return allocate_study(tiers, cells, bound_state(tiers, *networks), request_w).limits_w


def build_forest(parent, impedance_pu, rating_va, connection_bus, phases):
    return Forest(
        bus_start=np.array([0, len(parent)], np.int32),
        parent=np.array(parent, np.int32),
        resistance_pu=impedance_pu.real.astype(np.float32),
        reactance_pu=impedance_pu.imag.astype(np.float32),
        rating_va=np.full(len(parent), rating_va, np.float32),
        voltage_ratio=np.ones(1, np.float32),
        connection_start=np.array([0, len(connection_bus)], np.int32),
        connection_bus=np.array(connection_bus, np.int32),
        connection_phases=np.full(len(connection_bus), phases, np.uint8),
    )


def build_single_cell(parent, impedance_pu, home_bus, rating_va=1e9, phases=1):
    """Return one cell on an ideal source at 1 pu, with 30 kW of devices each way in every home."""
    impedance_pu = np.asarray(impedance_pu, complex)
    if impedance_pu.ndim == 1:
        impedance_pu = impedance_pu[:, None, None]
    mv = build_forest([-1], 0 * impedance_pu[:1], 1e9, [0], 2 ** len(impedance_pu[0]) - 1)
    lv = build_forest(parent, impedance_pu, rating_va, home_bus, phases)
    rating_w = np.full(len(home_bus), 30_000, np.int32)
    homes = Homes(rating_w, 0 * rating_w, 0 * rating_w, rating_w)
    return Grid(
        create_ids((1, len(mv.connection_bus), len(lv.connection_bus))),
        mv,
        lv,
        homes,
        np.ones(1, np.float32),
    )
