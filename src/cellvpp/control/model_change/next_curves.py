"""Screens the next model's volt-var curves on the larger defaults that homes still store.

Invariant: a default above the next model's blocks the change until a screen has covered it, if its
feeder has a curve that stays energised on a default. The screen is the one that compiles a model.
It can take seconds, so it runs beside the rounds.
"""

import numpy as np

from cellvpp.control.host.scheduler import Task
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.curves.default_screen import find_unsafe_curves
from cellvpp.leases.scaling import LimitScaler
from cellvpp.numerics.arrays import EXPORT, BoolArray, Int32Array


class OldDefaultScreen:
    """Arrays are in the next model's order of homes."""

    def __init__(self, model: ShardModel, homes_by_feeder: LimitScaler) -> None:
        self._model, self._homes_by_feeder = model, homes_by_feeder
        self._default_w = model.cells.signed_defaults_w
        self._safe_w = self._requested_w = self._screened_w = self._default_w

    @property
    def has_request(self) -> bool:
        return not np.array_equal(self._requested_w, self._screened_w)

    def find_blocking_homes(
        self, charges_w: Int32Array, fixed_w: Int32Array, has_curve: BoolArray
    ) -> BoolArray:
        """Mark the homes whose default `charges_w` no screen has passed.

        Rounds lower all but `fixed_w`, for which this requests a screen.
        """
        installed_w = self._model.register.installed_w
        is_energised = has_curve & (installed_w[EXPORT] > 0) & ~self._model.has_unsafe_curve
        is_checked = self._mark_feeders(is_energised) & (installed_w > 0)
        self._requested_w = np.where(is_checked, fixed_w.clip(self._default_w), self._default_w)
        return np.asarray((is_checked & (charges_w > self._safe_w)).any(axis=0))

    def screen_request(self) -> Task:
        model, limits_w = self._model, self._requested_w
        is_screened = self._mark_feeders(np.logical_or(*(limits_w > self._safe_w)))
        was_off = model.has_unsafe_curve | ~is_screened
        is_off = yield from find_unsafe_curves(
            model.tiers, model.register.installed_w, limits_w, was_off
        )
        is_safe = is_screened & ~self._mark_feeders(is_off & ~was_off)
        self._safe_w, self._screened_w = np.where(is_safe, limits_w, self._safe_w), limits_w

    def _mark_feeders(self, is_marked: BoolArray) -> BoolArray:
        """Mark all homes of each feeder that has a marked home."""
        return self._homes_by_feeder.mark_holders(self._homes_by_feeder.find_parents(is_marked))
