from cellvpp.arrays import EXPORT
from cellvpp.envelopes.models import allocate_hierarchy
from cellvpp.model.build.assembly import build_models
from tests.envelopes.model_support import (
    build_single_cell,
    create_demand,
    create_planning,
    list_indices,
)


def test_each_home_is_told_its_own_constraint():
    grid = build_single_cell(
        [-1, 0, 0, 0], [1e-8, 2e-5, 1e-7, 1e-7], home_bus=[1, 2, 3], rating_va=[1e9, 1e9, 5000, 1e9]
    )
    feeder_model, cell_model = build_models(grid, create_planning())
    demand = create_demand(grid, [[10_000, 10_000, 10_000], [10_000, 0, 0]])
    limits_w, grants = allocate_hierarchy(feeder_model, cell_model, demand)
    assert cell_model.find_binding_constraints(demand, limits_w, grants, 0, grid) == [
        "export: maximum voltage at cell-0/bus-1; import: minimum voltage at cell-0/bus-1",
        "export: rating of the branch to cell-0/bus-2",
        "request",
    ]
    grants[EXPORT] = 9000
    cell_model.allocate(demand, grants, list_indices(1), limits_w)
    names = cell_model.find_binding_constraints(demand, limits_w, grants, 0, grid)
    assert names[2] == "export: the feeder's budget for the cell"
