"""What each cell tells its feeder about its measured state, and what both log with their rounds.

Conditions are int32 arrays of shape (CONDITION_ROW_COUNT, cells). In every row a larger value is
more pessimistic. Each has some slack, so that most changes of load leave it as it is.
"""

from typing import Final

import numpy as np

from cellvpp.arrays import Int32Array, Int64Array

POWER: Final = slice(0, 6)  # the rows of `loads` from LOAD_W on, without the change bound
TOTAL_LOAD: Final = 0
PHASE_LOAD: Final = 1
EXCESS_POWER: Final = slice(2, 5)
UNBALANCED_EXPORT: Final = 5
REQUIRED_BANDS: Final = slice(6, 8)  # the least band rows under which the cell's defaults are safe
TERMINAL_RANGE: Final = slice(8, 10)  # the highest, and minus the lowest, terminal voltage
IS_UNRESPONSIVE: Final = 10  # 1 if a home that exports has no voltage thresholds
ABSORBED_VAR_PER_KW: Final = 11  # the most that the homes may absorb, per kW of export
CONDITION_ROW_COUNT: Final = 12

UNMEASURED_RANGE_PU: Final = np.array([[2.0], [0.0]])

_MAX_SLACK_FACTOR: Final = 3


def hold_conditions(held: Int32Array, exact: Int64Array, home_counts: Int32Array) -> Int32Array:
    """Return `held`, with `exact` plus slack wherever it is below `exact` or far above it."""
    slack = np.full_like(held, 1000)  # 1 kW, 1 kvar or 0.001 pu
    slack[TOTAL_LOAD] = 1000 + 50 * home_counts
    slack[PHASE_LOAD] = slack[UNBALANCED_EXPORT] = 1000 + 20 * home_counts
    slack[IS_UNRESPONSIVE] = slack[ABSORBED_VAR_PER_KW] = 0
    slack[POWER] *= exact[POWER] > 0
    is_kept = (exact <= held) & (held <= exact + _MAX_SLACK_FACTOR * slack)
    return np.where(is_kept, held, exact + slack).astype(np.int32)
