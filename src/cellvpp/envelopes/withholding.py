"""Zero limits for the homes that would worsen a violation that uncontrolled power can cause.

No default can keep such a constraint, so the models relax it. In exchange, every home of its tree
whose power worsens it gets no default in that direction. Under a zero export limit a home still
supplies its own load, which moves voltages as export does, so its default forbids that too. No
limit bounds self-supply, so an overvoltage withholds export in the feeder's other cells as well.

Some smaller load puts a violated constraint exactly at its limit, where any harmful power crosses
it. So defaults are also withheld in every other cell whose power reaches it through the MV network.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.network import (
    PHASE_SHARE,
    Network,
    get_branches,
    sum_paths,
    sum_subtrees,
)
from cellvpp.envelopes.violations import THERMAL, VOLTAGE, TreeCheck, Violation
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Int32Array

_MIN_COUPLING: Final = 1e-5  # of a branch's largest impedance; less is float32 rounding
_MIN_IMPEDANCE_PU: Final = 1e-15  # 1e-6 pu per GW; an ideal source has rounding errors below this
# Radians by which load can turn the phases, and so reverse a nearly reactive mutual impedance.
_MAX_ANGLE_SWING: Final = 0.2
# Squared voltage, about 0.002 pu, by which the margins of harmless limits may move a relaxed bound.
_RELAXATION: Final = 0.0036


class Withholding(NamedTuple):
    violations: tuple[Violation, ...] = ()
    # (2, homes) the index in `violations` for which a limit is zero, or -1; (2, 1) if none is
    cause: Int32Array = np.full((2, 1), -1, np.int32)
    is_default_allowed: BoolArray = np.ones((2, 1), np.bool_)  # from `withhold_defaults`

    @property
    def is_allowed(self) -> BoolArray:
        return self.cause < 0

    def select_homes(self, homes: slice) -> "Withholding":
        return self._replace(cause=self.cause[:, homes]) if self.violations else self


NO_WITHHOLDING: Final = Withholding()


def withhold_capacity(
    previous: Withholding,
    violations: Sequence[Violation],
    mv: Network,
    lv: Network,
    *,
    is_feeder_wide: bool = False,
) -> Withholding:
    """Add `violations` to `previous`. A home's cause is in its own cell if one there applies.

    Unless `is_feeder_wide`, a cell's violation withholds only export that raises an overvoltage in
    the other cells.
    """
    cause = np.broadcast_to(previous.cause, (2, len(lv.connection_bus))).copy()
    cell_cause = np.full((2, len(mv.connection_bus)), -1, np.int32)
    for index, violation in enumerate(violations, start=len(previous.violations)):
        tree, is_violated = violation.tree, violation.is_violated.copy()
        # The current of an overloaded branch rises as its voltage falls.
        is_violated[:, VOLTAGE, :, IMPORT] |= is_violated[:, THERMAL].any(axis=2)
        if violation.level == "mv":
            _assign_cause(cell_cause, index, mv, tree, is_violated)
            continue
        _assign_cause(cause, index, lv, tree, is_violated)
        if is_feeder_wide:
            _assign_cause(cell_cause, index, mv, *_refer_to_feeder(mv, tree, is_violated))
        elif violation.kind == "overvoltage":
            import_cause = cell_cause[IMPORT].copy()
            _assign_cause(cell_cause, index, mv, *_refer_to_feeder(mv, tree, is_violated))
            cell_cause[IMPORT] = import_cause
    inherited = cell_cause.repeat(np.diff(lv.connection_start), axis=1)
    return Withholding((*previous.violations, *violations), np.where(cause < 0, inherited, cause))


def withhold_defaults(withholding: Withholding, mv: Network, lv: Network) -> Withholding:
    """Return `withholding`, allowing only the defaults that worsen no relaxed constraint.

    A bus that is just inside its limit, in a tree with a violation, is relaxed too.
    """
    relaxed = []
    for violation in withholding.violations:
        branches = get_branches(mv if violation.level == "mv" else lv, violation.tree)
        is_relaxed = violation.is_violated.copy()
        is_relaxed[:, VOLTAGE] |= branches["relaxation"] > 0
        relaxed.append(violation._replace(is_violated=is_relaxed))
    return withholding._replace(is_default_allowed=_mark_harmless_homes(relaxed, mv, lv))


def mark_withheld_generation(withholding: Withholding, mv: Network, lv: Network) -> BoolArray:
    """Mark the homes that would worsen a violation by supplying their own load, (homes,) or (1,).

    An overload by load is no cause: self-supply can only lower the power through a branch.
    """
    violations = [
        violation
        for violation in withholding.violations
        if violation.kind != "overload" or violation.is_violated[..., EXPORT].any()
    ]
    return np.asarray(~_mark_harmless_homes(violations, mv, lv)[EXPORT])


def relax_constraints(check: TreeCheck) -> None:
    """Waive each violated rating, and give all buses some slack on a side that is violated."""
    is_side_violated = check.is_violated[:, VOLTAGE].any(axis=(0, 1))
    shortfall = (check.excess[:, VOLTAGE] + _RELAXATION).clip(0)
    check.branches["relaxation"] += shortfall * is_side_violated
    check.branches["is_rating_waived"] |= check.is_violated[:, THERMAL]


def _mark_harmless_homes(violations: Sequence[Violation], mv: Network, lv: Network) -> BoolArray:
    if not violations:
        return NO_WITHHOLDING.is_allowed
    return withhold_capacity(NO_WITHHOLDING, violations, mv, lv, is_feeder_wide=True).is_allowed


def _refer_to_feeder(mv: Network, cell: int, is_violated: BoolArray) -> tuple[int, BoolArray]:
    """Return the cell's feeder, and the cell's voltage violations as those of its MV bus."""
    feeder = int(mv.connection_start.searchsorted(cell, side="right")) - 1
    is_referred = np.zeros((len(get_branches(mv, feeder)), *is_violated.shape[1:]), np.bool_)
    is_referred[mv.connection_bus[cell], VOLTAGE] = is_violated[:, VOLTAGE].any(axis=(0, 1))
    return feeder, is_referred


def _assign_cause(
    cause: Int32Array, index: int, network: Network, tree: int, is_violated: BoolArray
) -> None:
    """Set `cause` to `index`, where it is unset, for the connections that worsen `is_violated`."""
    connections = slice(*network.connection_start[tree : tree + 2])
    if (cause[:, connections] >= 0).all():
        return
    branches = get_branches(network, tree)
    parent, resistance_pu = branches["parent"].astype(np.int32), branches["resistance_pu"]
    _, phase_count, set_count = resistance_pu.shape
    impedance_pu = np.hypot(resistance_pu, branches["reactance_pu"]).max(axis=(1, 2), keepdims=True)
    threshold_pu = _MIN_COUPLING * impedance_pu + _MIN_IMPEDANCE_PU
    is_on_phase = PHASE_SHARE.T[:phase_count, :set_count] > 0
    swing_pu = _MAX_ANGLE_SWING * abs(branches["reactance_pu"]) * ~is_on_phase
    is_aligned = resistance_pu + swing_pu > threshold_pu
    is_aligned |= is_on_phase & (impedance_pu > threshold_pu)
    is_opposed = resistance_pu - swing_pu < -threshold_pu

    is_on_path = is_violated[:, VOLTAGE, :, None].copy()  # (buses, P, 1, 2)
    bus_start = np.array([0, len(parent)], np.int32)
    sum_subtrees(bus_start, parent, is_on_path.reshape(1, len(parent), -1))
    is_harmful = is_aligned[..., None] & is_on_path  # (buses, P, K, 2)
    is_harmful |= is_opposed[..., None] & is_on_path[..., ::-1]
    is_coupled = branches["imbalance_pu"].any(axis=1) & is_on_path.any(axis=(1, 2, 3))
    is_harmful[is_coupled] = True
    is_harmful |= is_on_phase[..., None] & is_violated[:, THERMAL, :, None]
    is_withheld = np.ascontiguousarray(is_harmful.any(axis=1))
    sum_paths(bus_start, parent, is_withheld)

    is_cause = is_withheld[network.connection_bus[connections], network.connection_set[connections]]
    cause[:, connections][is_cause.T & (cause[:, connections] < 0)] = index
