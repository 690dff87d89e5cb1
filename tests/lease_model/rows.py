"""Small linear rows over export limits, evaluated by the production code for rule 6."""

from functools import cache

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety import box
from cellvpp.envelopes.safety.sweeps import VOLTAGE
from cellvpp.envelopes.safety.trees import build_cell_tier
from cellvpp.numerics.arrays import EXPORT
from tests.envelopes.model_support import build_single_cell

UNIT_W = 1000  # far above the production code's rounding
UNIT_PU = 0.01
LOWEST_LIMIT = -1  # no load is above 1


@cache
def build_trees(matrix):
    """Return one bus, with a phase for each of up to three rows and a slot for each holder."""
    row_count, holder_count = np.shape(matrix)
    phases = list(range(1, holder_count + 1))
    grid = build_single_cell([-1], [np.zeros((3, 3))], [0] * holder_count, phases=phases)
    trees = build_cell_tier(grid, Planning()).trees
    trees.slots["effect"][:, EXPORT, :row_count, EXPORT] = np.transpose(matrix) * UNIT_PU / UNIT_W
    trees.slots["is_harmful"] = trees.slots["effect"] > 0
    return trees


def convert_to_watts(limits):
    return np.array([limits, np.zeros_like(limits)], np.int32) * UNIT_W


class Rows:
    """matrix @ max(limits + loads, 0) <= rooms. Limits are integer arrays of shape (holders,)."""

    def __init__(self, matrix, rooms, loads=0):
        self._trees = build_trees(matrix)
        self._room = np.full((2, 1, 3, 2), 1e9, np.float32)
        # A tenth of a unit admits no further integer point, and covers the production margins.
        self._room[VOLTAGE, 0, : len(rooms), EXPORT] = (np.array(rooms) + 0.1) * UNIT_PU
        load_w = convert_to_watts(np.resize(loads, len(matrix[0]))).astype(np.float32)
        self._reach = box.Reach(load_w, np.full_like(load_w, 1e6))

    def reduce_limits(self, floors, limits):
        floors_w, limits_w = list(map(convert_to_watts, floors)), convert_to_watts(limits)
        fitted_w = box.reduce_to_fit(self._trees, self._room, self._reach, floors_w, limits_w)
        return fitted_w[EXPORT] // UNIT_W

    def limit_growth(self, charges, previous, limits):
        *held_w, limits_w = map(convert_to_watts, (charges, previous, limits))
        arguments = self._trees, self._room, self._reach, held_w, limits_w
        return box.limit_growth(*arguments, is_gradual=False)[EXPORT] // UNIT_W

    def limit_proposal(self, proposal):
        """Return the first row of limits that a head issues for a ledger's `proposal`."""
        limits, defaults, charges, previous = (array[0] for array in proposal[:4])
        floors = [np.where(proposal.is_leased, each, charges) for each in (defaults, LOWEST_LIMIT)]
        return self.limit_growth(charges, previous, self.reduce_limits(floors, limits))
