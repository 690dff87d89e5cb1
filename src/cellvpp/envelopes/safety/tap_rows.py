"""What a regulator's tap adds to the voltage rows of the buses below it.

Invariant: a row holds for any power inside a box, with each tap settled for any other power inside
that box. A tap moves against its input, so it adds one side's usage to the other side.

On three phases, most of that usage is imbalance, from corners in which phases move apart. A cluster
reads the taps that those cause. So its taps follow only the *balanced* effect of a box, and
`tap_room` adds the imbalance of the live box's full export and full import.

Vectors have the lanes of one bus: each phase's upper and lower side, and then any padding.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.network import Record
from cellvpp.numerics.compiler import inline_kernel
from cellvpp.numerics.simd import Vector, blend_pairs, load_vector, select_smaller, swap_pairs

_COLUMN_COUNT: Final = 4  # of a slot's power in `trees`
LANE_COUNT: Final = 8
# One for each MV bus.
REGULATOR: Final = np.dtype(
    [
        ("least_ratio", np.float32),  # of output to input at any tap; 0 if there is no regulator
        ("gains", np.float32, (LANE_COUNT,)),  # the largest such ratio in each side's worst case
        ("ganged_phase_count", np.int32),  # that share one tap; 0 for a tap on each phase
        ("is_balanced", np.int32),  # its input is the sum of `balanced_effect` along its path
        # What the bus's own branch adds to that, per watt of each column of `trees` on any phase.
        ("balanced_effect", np.float32, (_COLUMN_COUNT, LANE_COUNT)),
        # Line drop compensation, per watt of flow in the side's own direction and in the other one.
        ("aligned_per_w", np.float32, (LANE_COUNT,)),
        ("opposed_per_w", np.float32, (LANE_COUNT,)),
    ]
)
NO_REGULATORS: Final = np.zeros(0, REGULATOR)


@inline_kernel
def apply_gains(regulator: Record, input_pu: Vector) -> Vector:
    return input_pu * load_vector(regulator.gains, (0,), input_pu)


@inline_kernel
def compute_balanced_effect(branch: Record, power_w: Vector, zeros: Vector) -> Vector:
    """Return what `power_w`, by column, adds to the balanced effect in one record's branch."""
    for column in range(len(branch.balanced_effect)):
        zeros += load_vector(branch.balanced_effect, (column,), zeros) * power_w[column]
    return zeros


@inline_kernel
def compute_tap_effect(
    regulator: Record, usage_pu: Vector, balanced_pu: Vector, flow_w: Vector
) -> Vector:
    """Return how far the tap can move each side, for a box with those effects at its input."""
    tap_pu = apply_gains(regulator, swap_pairs(balanced_pu if regulator.is_balanced else usage_pu))
    tap_pu += load_vector(regulator.aligned_per_w, (0,), flow_w) * flow_w
    tap_pu += load_vector(regulator.opposed_per_w, (0,), flow_w) * swap_pairs(flow_w)
    if not regulator.ganged_phase_count:
        return tap_pu
    upper_pu, lower_pu = tap_pu[0], tap_pu[1]
    for phase in range(1, regulator.ganged_phase_count):
        upper_pu, lower_pu = max(upper_pu, tap_pu[2 * phase]), max(lower_pu, tap_pu[2 * phase + 1])
    zeros = 0 * load_vector(regulator.aligned_per_w, (0,), flow_w)
    return blend_pairs(zeros + upper_pu, zeros + lower_pu)


@inline_kernel
def price_tap_effect(regulator: Record, prices: Vector) -> tuple[Vector, Vector]:
    """Transpose `compute_tap_effect`, to the prices of its input and of its flow.

    Each phase keeps its own price, also for a ganged or a balanced tap:
    only a plan depends on the result.
    """
    flow_prices = load_vector(regulator.aligned_per_w, (0,), prices) * prices
    flow_prices += swap_pairs(load_vector(regulator.opposed_per_w, (0,), prices) * prices)
    return swap_pairs(apply_gains(regulator, prices)), flow_prices


@inline_kernel
def minimise_over_tap(regulator: Record, values: Vector) -> Vector:
    """Return, for each row of the input, the least of the output's `values` that it worsens."""
    tapped = values
    if regulator.ganged_phase_count:
        upper, lower = values[0], values[1]
        for phase in range(1, regulator.ganged_phase_count):
            upper, lower = min(upper, values[2 * phase]), min(lower, values[2 * phase + 1])
        zeros = 0 * load_vector(regulator.aligned_per_w, (0,), values)
        tapped = blend_pairs(zeros + upper, zeros + lower)
    return select_smaller(values, swap_pairs(tapped))
