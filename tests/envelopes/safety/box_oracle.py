"""`safety.box` as whole-array NumPy, with a dense matrix in place of the sweeps."""

import numpy as np

from cellvpp.envelopes.safety.sweeps import VOLTAGE, compute_usage
from cellvpp.numerics.arrays import EXPORT, IMPORT

TOLERANCES = np.array([2e-6, 1.0], np.float32).reshape(2, 1, 1, 1)
STEP_FRACTIONS = 0.999, 0.9, 0.7, 0.3, 0.0


def mark_worsened_rows(trees):
    """Return a mask of shape (2, connections, 2, buses, P, 2), from the slots on each path."""
    slots, parents = trees.slots, trees.branches["parent"]
    is_below = np.eye(len(parents), dtype=bool)
    for bus, parent in enumerate(parents):
        is_below[:, bus] |= is_below[:, parent]
    shape = 2, len(trees.connection_slot), 2, len(parents), trees.phase_count, 2
    is_worsened = np.zeros(shape, bool)
    for direction, connection in np.ndindex(shape[:2]):
        column = trees.base_column[connection] if direction == EXPORT else IMPORT
        (voltage, flow), path = (
            is_worsened[direction, connection],
            [trees.connection_slot[connection]],
        )
        while slots["parent"][path[-1]] != path[-1]:
            path.append(slots["parent"][path[-1]])
        for slot in slots[path]:
            voltage[is_below[slot["bus"]]] |= slot["is_harmful"][column] > 0
            flow[slot["bus"], :, direction] = slot["share"] > 0
    return is_worsened


class BoxOracle:
    def __init__(self, trees, reach):
        self._trees, self._reach, self._is_worsened = trees, reach, mark_worsened_rows(trees)

    def reduce_to_fit(self, room, floors_w, limits_w):
        for floor_w in floors_w:
            is_exceeded = self._compute_usage(limits_w) > room + TOLERANCES
            lower_w = np.minimum(floor_w, limits_w)
            base = self._compute_usage(lower_w)
            scaled_w = self._scale_growth(base, room - base, lower_w, limits_w)
            limits_w = np.where(self._mark_connections(is_exceeded), scaled_w, limits_w)
        return limits_w

    def limit_growth(self, room, charges_w, previous_w, limits_w, is_gradual):
        trees, base = self._trees, self._compute_usage(charges_w)
        is_growing = np.logical_or.reduceat(
            (limits_w > previous_w).any(axis=0), trees.connection_start[:-1]
        )
        free = room - base
        shares = self._minimise_rows(free >= -TOLERANCES)
        kept_w = self._interpolate_limits(np.minimum(previous_w, limits_w), limits_w, shares)
        if is_gradual:
            free[VOLTAGE] = np.minimum(free[VOLTAGE], np.maximum(free[VOLTAGE] / 2, 0.01))
        upper_w = self._scale_growth(base, free, charges_w, np.maximum(charges_w, kept_w))
        return np.where(
            trees.expand_to_connections(is_growing), np.minimum(kept_w, upper_w), limits_w
        )

    def _scale_growth(self, base, free, lower_w, upper_w):
        free = np.maximum(free, 0)
        for fraction in STEP_FRACTIONS:
            growth = self._compute_usage(upper_w) - base
            is_over = growth > free + TOLERANCES
            ratios = np.divide(fraction * free, growth, out=np.ones_like(free), where=is_over)
            upper_w = self._interpolate_limits(lower_w, upper_w, self._minimise_rows(ratios))
        return upper_w

    def _compute_usage(self, limits_w):
        return compute_usage(self._trees, limits_w, reach=self._reach)

    def _minimise_rows(self, values):
        return np.where(self._is_worsened, values, 1).min(axis=(2, 3, 4, 5), initial=1)

    def _mark_connections(self, is_marked):
        trees = self._trees
        has_mark = np.logical_or.reduceat(is_marked.any(axis=(0, 2, 3)), trees.bus_start[:-1])
        return trees.expand_to_connections(has_mark)

    def _interpolate_limits(self, lower_w, upper_w, shares):
        load_w, capacity_w = self._reach
        start_w, end_w = ((each_w + load_w).clip(0, capacity_w) for each_w in (lower_w, upper_w))
        limits_w = np.floor(start_w + shares * (end_w - start_w) - load_w).astype(np.int32)
        return np.where((shares < 1) & (end_w > start_w), np.maximum(limits_w, lower_w), upper_w)
