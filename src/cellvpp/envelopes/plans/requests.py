"""What homes ask of a plan, and the claims that this gives the solver."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.plans.solver import Claims
from cellvpp.envelopes.safety.sweeps import Reach
from cellvpp.numerics.arrays import Float32Array, Int32Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span

_MAX_DEFAULT_CHANGE_W: Final = 1000  # a limit for no power is far below any other
# Relative to a need. Idle batteries outnumber active chargers, so import has far less.
_FLEXIBILITY_WEIGHTS: Final = 1 / 16, 1 / 1024
_MAX_FLEXIBILITY_WEIGHT: Final = 1 / 4


class Requests(NamedTuple):
    """Arrays have shape (2, homes)."""

    lowest_w: Int32Array  # the limit that a round cannot go below
    defaults_w: Int32Array  # at least `lowest_w`
    need_w: Int32Array  # the device power that is expected without a dispatch
    request_w: Int32Array  # the largest limit that is of use
    minimum_w: Int32Array  # the least limit above the default that is of use
    weights: Float32Array
    direct_share: float = 1.0  # of the homes with a device

    @property
    def flexibility(self) -> Float32Array:
        """The weights of flexibility. It wins no export back from polled homes in time."""
        export_weight, import_weight = _FLEXIBILITY_WEIGHTS
        export_weight /= max(self.direct_share, export_weight / _MAX_FLEXIBILITY_WEIGHT)
        return np.array([export_weight, import_weight], np.float32)

    def create_claims(self, reach: Reach, floors_w: Int32Array) -> Claims:
        """Return what homes ask for above the limits `floors_w`."""
        start_w, floor_w = raise_to_zero_power(reach, floors_w), reach.compute_power_w(floors_w)
        span_w, minimum_w = (
            np.multiply((limit_w - start_w).clip(0), limit_w > 0, dtype=np.float32)
            for limit_w in (self.request_w, self.minimum_w)
        )
        need_w = np.subtract(self.need_w, floor_w, dtype=np.float32).clip(0, span_w)
        return Claims(need_w, span_w, minimum_w, self.weights, floor_w, self.flexibility)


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
