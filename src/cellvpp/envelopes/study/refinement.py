"""Limits from a cluster's rows at the planning bounds, verified in AC at their worst corners.

The planning bounds on N have margins, and the rows are linear. A study publishes one box, so it
corrects each cell's rows by their error at that box. The correction may have either sign.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.hierarchy import CellModel
from cellvpp.envelopes.plans.offline import Allocation, converge_limits
from cellvpp.envelopes.safety.estimation import State, TierState
from cellvpp.envelopes.safety.full_branches import compute_study_room_pu
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.envelopes.safety.rows import LEAST_ROOM_PU, bound_feeders, compute_least_share
from cellvpp.envelopes.safety.sweeps import FLOW, VOLTAGE, compute_usage
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.study.verification import CellVerifier
from cellvpp.numerics.arrays import IMPORT, Float32Array, Int32Array

_ROUND_COUNT: Final = 6
_CORRECTION_GAIN: Final = 0.6
_MAX_CORRECTION_PU: Final = 0.015  # in one round
_PLANNED_SLACK_PU: Final = 0.001  # that a plan leaves in a binding row


def allocate_study(
    tiers: Tiers, cells: CellModel, state: State, request_w: Int32Array
) -> Allocation:
    """Return limits up to `request_w`, (2, homes), for the `state` at the planning bounds."""
    trees = tiers.cells.trees
    verifiers = [CellVerifier(tiers, state, cell) for cell in trees.list_trees()]
    min_pu = tiers.planning.voltage_min_pu
    feeder_va = (
        tiers.derate_feeders(np.ones(tiers.feeder_count, np.float32))[..., [IMPORT]] / min_pu
    )
    max_room_pu = compute_study_room_pu(state.cells, tiers.cell_rating_va, tiers.planning)
    feeder_room_pu = compute_study_room_pu(state.feeders, feeder_va, tiers.planning)
    state = state._replace(cells=_relax_rows(state.cells), feeders=_relax_rows(state.feeders))
    np.minimum(state.feeders.voltage_room_pu, feeder_room_pu, out=state.feeders.voltage_room_pu)
    request_w = request_w * cells.withholding.is_allowed
    demand = Demand(np.zeros_like(request_w), request_w)
    candidates = []
    for _ in range(_ROUND_COUNT):
        allocation = converge_limits(
            tiers, state, demand, cells.default_limits_w, request_w, max_room_pu
        )
        limits_w = allocation.limits_w.clip(0)
        slack_pu, allowance_pu = _measure_rows(allocation)
        safe_w = 0.0  # an estimate of what the repair would leave
        for verifier in verifiers:
            result = verifier.measure_box(limits_w, slack_pu, allowance_pu)
            margin_pu, box_w = result.margin_pu, limits_w[:, verifier.homes]
            safe_w += (box_w * (1 - result.compute_reductions(box_w))).sum()
            unused_pu = (slack_pu[verifier.buses].min(axis=0) - _PLANNED_SLACK_PU).clip(0)
            change_pu = _CORRECTION_GAIN * np.nan_to_num(margin_pu - unused_pu, posinf=0)
            change_pu = change_pu.clip(-_MAX_CORRECTION_PU, _MAX_CORRECTION_PU)
            state.cells.voltage_room_pu[verifier.buses] += change_pu * verifier.has_room
        candidates.append((safe_w, allocation, slack_pu, allowance_pu))
    _, allocation, slack_pu, allowance_pu = max(candidates, key=lambda candidate: candidate[0])
    limits_w = allocation.limits_w.clip(0)
    for verifier in verifiers:
        verifier.repair_box(limits_w, slack_pu, allowance_pu)
    return allocation._replace(limits_w=limits_w)


def _relax_rows(tier: TierState) -> TierState:
    """Let a row that the assumed load violates spare the feeder's other cells."""
    room_pu = tier.voltage_room_pu
    relaxed_pu = LEAST_ROOM_PU * compute_least_share(room_pu)
    return tier._replace(voltage_room_pu=np.where(room_pu > 0, room_pu, relaxed_pu))


def _measure_rows(allocation: Allocation) -> tuple[Float32Array, Float32Array]:
    """Return the slack of the cells' voltage rows, and the allowance that the limits need."""
    rows = allocation.rows
    power_w = rows.reach.compute_power_w(allocation.limits_w)
    tiers, port_w = rows.tiers, rows.tiers.sum_ports(power_w)
    cap_w = compute_usage(tiers.feeders.trees, port_w)[FLOW, tiers.port_buses]
    trees = bound_feeders(tiers, rows.state.feeders, cap_w).trees  # with the losses of this box
    allowance_pu = compute_usage(trees, port_w)[VOLTAGE][tiers.port_nodes]
    slack = rows.compute_room(allocation.grant.allowance_pu) - compute_usage(rows.trees, power_w)
    return slack[VOLTAGE], allowance_pu
