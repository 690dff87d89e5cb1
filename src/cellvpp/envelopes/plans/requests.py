"""What homes ask of a plan, and the claims that this gives the solver."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.plans.solver import Claims
from cellvpp.envelopes.safety.sweeps import Reach
from cellvpp.numerics.arrays import Float32Array, Int32Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span

_MAX_DEFAULT_CHANGE_W: Final = 1000  # a limit for no power is far below any other
_CHARGER_WEIGHT: Final = 64.0  # idle batteries outnumber active chargers
_FLEXIBILITY_WEIGHT: Final = 1 / 16
# By phase count. A three-phase box leaves batteries far less. See journal/flexibility-weights.md.
_EXPORT_FLEXIBILITY_RANGES: Final = {1: (1 / 16, 1 / 16), 3: (1 / 8, 1 / 3)}


class Priorities(NamedTuple):
    """The weights of export and of import. A study has the defaults."""

    needs: tuple[float, float] = 1.0, 1.0
    flexibility: tuple[float, float] = _FLEXIBILITY_WEIGHT, _FLEXIBILITY_WEIGHT

    @classmethod
    def from_shard(cls, phase_count: int, direct_share: float) -> "Priorities":
        """Flexibility wins no export back from polled homes in time, so it starts with more."""
        least, most = _EXPORT_FLEXIBILITY_RANGES[phase_count]
        export_weight = _FLEXIBILITY_WEIGHT / max(direct_share, _FLEXIBILITY_WEIGHT / most)
        return cls((1.0, _CHARGER_WEIGHT), (max(export_weight, least), _FLEXIBILITY_WEIGHT))


class Requests(NamedTuple):
    """Arrays have shape (2, homes)."""

    lowest_w: Int32Array  # the limit that a round cannot go below
    defaults_w: Int32Array  # at least `lowest_w`
    need_w: Int32Array  # the device power that is expected without a dispatch
    request_w: Int32Array  # the largest limit that is of use
    minimum_w: Int32Array  # the least limit above the default that is of use
    weights: Float32Array
    priorities: Priorities = Priorities()

    def compute_weights(self) -> tuple[Float32Array, Float32Array]:
        """Return the weights of needs, and those of flexibility relative to them by direction."""
        needs, flexibility = np.array(self.priorities, np.float32)
        return self.weights * needs[:, None], flexibility / needs

    def create_claims(self, reach: Reach, floors_w: Int32Array) -> Claims:
        """Return what homes ask for above the limits `floors_w`."""
        start_w, floor_w = raise_to_zero_power(reach, floors_w), reach.compute_power_w(floors_w)
        span_w, minimum_w = (
            np.multiply((limit_w - start_w).clip(0), limit_w > 0, dtype=np.float32)
            for limit_w in (self.request_w, self.minimum_w)
        )
        need_w = np.subtract(self.need_w, floor_w, dtype=np.float32).clip(0, span_w)
        return Claims(need_w, span_w, minimum_w, *self.compute_weights(), floor_w)


def raise_to_zero_power(reach: Reach, limits_w: Int32Array) -> Int32Array:
    """Return the largest limits with the reach of `limits_w`, from which growth counts."""
    return np.maximum(limits_w, -reach.load_w.astype(np.int32))


@kernel
def measure_demand_change(
    home_start: Int32Array, requests: Requests, planned: Requests
) -> tuple[Float32Array, Int32Array]:
    """Return each range's relative change of demand, and the largest growth of one request."""
    fractions = np.zeros(len(home_start) - 1, np.float32)
    growth_w = np.zeros(len(fractions), np.int32)
    for index in range(len(fractions)):
        for direction in range(2):
            total_w = total_change_w = largest_w = 0
            for home in get_span(home_start, index):
                node = direction, home
                default_w = abs(requests.defaults_w[node] - planned.defaults_w[node])
                need_w = abs(requests.need_w[node] - planned.need_w[node])
                request_w = requests.request_w[node] - planned.request_w[node]
                total_w += planned.request_w[node]
                total_change_w += max(need_w, abs(request_w), min(default_w, _MAX_DEFAULT_CHANGE_W))
                largest_w = max(largest_w, request_w)
            fractions[index] = max(fractions[index], total_change_w / max(total_w, 1))
            growth_w[index] = max(growth_w[index], largest_w)
    return fractions, growth_w
