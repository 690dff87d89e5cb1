"""Finds the inverters whose curves are unsafe on their defaults, within the planning bounds."""

from collections.abc import Generator
from itertools import product
from typing import Final

import numpy as np

from cellvpp.envelopes.curves.energisation import Screen
from cellvpp.envelopes.curves.settling import CurveSolver, list_corner_shares
from cellvpp.envelopes.safety.sweeps import Reach
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, BoolArray, Int32Array

# Each home's load, as a fraction of its MV tree's bound, and the end of the source's band.
_CASES: Final = tuple(product((0.0, 0.25, 0.5, 0.75, 1.0), (1, -1)))
_HOME_CASES_PER_CALL: Final = 5000  # a larger shard runs one case in each call


class DefaultScreen:
    """A *pass* solves every case, at zero active power and in each corner of the defaults.

    Only a whole pass takes a home out of `is_off`, of shape (homes,).
    """

    def __init__(self, tiers: Tiers, installed_w: Int32Array, is_off: BoolArray) -> None:
        self._tiers, self._installed_w, self.is_off = tiers, installed_w, is_off
        self.has_passed = False
        self._case_index, self._is_found = 0, np.zeros_like(is_off)
        self._masks = np.zeros((2, len(is_off)), np.bool_)  # the arguments of this pass

    def run_cases(
        self, defaults_w: Int32Array, has_curve: BoolArray, can_switch: BoolArray
    ) -> Generator[None, None, None]:
        """Continue the pass. After its end, start another if the masks have changed."""
        if self._case_index == len(_CASES):
            if np.array_equal(self._masks, [has_curve, can_switch]):
                return
            self._case_index = 0
        if not self._case_index:
            self._masks, self._is_found = (
                np.stack([has_curve, can_switch]),
                np.zeros_like(has_curve),
            )
        case_count = max(_HOME_CASES_PER_CALL // len(has_curve), 1)
        for load_fraction, source_sign in _CASES[self._case_index :][:case_count]:
            if self._masks[1].any():
                yield from self._run_case(defaults_w, load_fraction, source_sign)
            self._case_index += 1
        is_complete = self._case_index == len(_CASES)
        self.is_off = self._is_found | (self.is_off & ~(self._masks[1] & is_complete))
        self.has_passed |= is_complete

    def _run_case(
        self, defaults_w: Int32Array, load_fraction: float, source_sign: int
    ) -> Generator[None, None, None]:
        tiers, (has_curve, can_switch) = self._tiers, self._masks
        planning, capacity_w = tiers.planning, self._installed_w.astype(np.float32)
        home_counts = np.diff(tiers.cells.trees.connection_start[tiers.grid.mv.connection_start])
        mean_w = load_fraction * planning.compute_load_bound_w(home_counts) / home_counts.clip(1)
        load_w = mean_w.astype(np.float32).repeat(home_counts)
        load_va = load_w * np.complex64(complex(1, planning.reactive_ratio))
        solver = CurveSolver(tiers, -load_va, source_sign=source_sign)
        export_w, import_w = Reach.from_load(load_w, capacity_w).compute_power_w(defaults_w)
        powers_w = [np.zeros_like(load_w)]
        if export_w.any() or import_w.any():
            shares = list_corner_shares(tiers)
            powers_w += list(shares * export_w - (1 - shares) * import_w)
        for power_w in powers_w:
            screen = Screen(solver, power_w.astype(np.complex64), margin_pu=0.0)
            self._is_found, _ = yield from screen.select_inverters(
                capacity_w[EXPORT] * has_curve, can_switch, self._is_found
            )
