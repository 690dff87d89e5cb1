"""Solves what the whole change bound would do. The result is reported, and is no violation."""

from collections.abc import Iterator

import numpy as np

from cellvpp.audit.network.box import Box
from cellvpp.audit.network.conditions import Conditions
from cellvpp.audit.power_flow import PowerFlow
from cellvpp.audit.voltage import NetworkLimits
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import Float32Array


def iterate_disturbed_extremes_pu(
    feeder: Grid, limits: NetworkLimits, box: Box, present: Conditions
) -> Iterator[Float32Array]:
    """Yield the cells' extremes in each corner, with the source step in each direction.

    Homes at the lower end gain the drift, and the one with the lowest voltage also the step. The
    others lose the drift, and those with the highest voltages also the step.
    """
    flow, bound, load_alone = PowerFlow(feeder), limits.change, present.load_alone
    for corner in box.list_corners():
        flow.try_solve_feeders(box.build_corner(corner, present), range(1))
        order = flow.measure_home_voltages_pu().argsort()
        is_upper = box.home_bit[order] & corner > 0
        rising, falling = order[~is_upper], order[is_upper][::-1]
        load_w = present.load_w + np.float32(bound.drift_w)
        load_w[rising[:1]] += bound.step_w
        remaining_w = (present.load_w[falling] - bound.drift_w).clip(min=0)
        load_w[falling] = (remaining_w.cumsum() - bound.step_w).clip(0, remaining_w)
        change_w = load_w - present.load_w
        change_var = np.multiply(change_w, limits.reactive_ratio, dtype=np.float32)
        for step_pu in (-bound.source_step_pu, bound.source_step_pu):
            disturbed = load_alone._replace(
                active_w=load_alone.active_w - change_w,
                reactive_var=load_alone.reactive_var - change_var,
                source_pu=load_alone.source_pu + step_pu,
            )
            injections = box.build_corner(corner, Conditions(load_w, disturbed, present.taps))
            solution = flow.try_solve_feeders(injections, range(1))
            if not solution.has_diverged[0]:
                yield solution.extremes_pu
