"""What homes ask of a plan, and the claims that this gives the solver."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.plans.claims import Claims
from cellvpp.envelopes.safety.joint_trees import Spans
from cellvpp.envelopes.safety.sweeps import Reach, get_power_w
from cellvpp.numerics.arrays import Float32Array, Int32Array
from cellvpp.numerics.compiler import inline_kernel, kernel, noalias_kernel
from cellvpp.numerics.vectorisation import get_span, narrow_int32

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
    need_w: Int32Array  # the device power that is expected without setpoints
    request_w: Int32Array  # the largest limit that is of use
    minimum_w: Int32Array  # the least limit above the default that is of use
    weights: Float32Array
    priorities: Priorities = Priorities()
    # The need that has priority in the allocation, if not `need_w`. No row or reserve uses it.
    claimed_w: Int32Array | None = None

    def select_homes(self, homes: Spans) -> "Requests":
        claimed_w = None if self.claimed_w is None else homes.gather(self.claimed_w)
        return Requests._make((*map(homes.gather, self[:-2]), self.priorities, claimed_w))

    def stack_demand(self) -> Int32Array:
        """Return what `measure_demand_change` compares later requests with."""
        return np.stack([self.defaults_w, self.need_w, self.request_w])

    def compute_weights(self) -> tuple[Float32Array, Float32Array]:
        """Return the weights of needs, and those of flexibility relative to them by direction."""
        needs, flexibility = np.array(self.priorities, np.float32)
        return self.weights * needs[:, None], flexibility / needs

    def create_claims(self, reach: Reach, floors_w: Int32Array) -> Claims:
        """Return what homes ask for above the limits `floors_w`."""
        need_w, span_w, minimum_w, floor_w = np.empty((4, *floors_w.shape), np.float32)
        claimed_w = self.need_w if self.claimed_w is None else self.claimed_w
        demand_w = claimed_w, self.request_w, self.minimum_w
        claims = Claims(need_w, span_w, minimum_w, *self.compute_weights(), floor_w)
        _fill_claims(reach, floors_w, demand_w, claims)
        return claims

    def clip_floors(self, floors_w: Int32Array) -> Int32Array:
        """Return an earlier plan's `floors_w`, between the present lowest limits and defaults."""
        clipped_w = np.maximum(floors_w, self.lowest_w)
        return np.minimum(clipped_w, self.defaults_w, out=clipped_w)


@inline_kernel
def _raise_to_zero_power(reach: Reach, limits_w: Int32Array, direction: int, home: int) -> int:
    """Return the largest limit with the reach of `limits_w`, from which growth counts."""
    return max(limits_w[direction, home], narrow_int32(-reach.load_w[direction, home]))


@noalias_kernel
def _fill_claims(
    reach: Reach,
    floors_w: Int32Array,
    demand_w: tuple[Int32Array, Int32Array, Int32Array],
    claims: Claims,
) -> None:
    (need_w, request_w, minimum_w), zero_w = demand_w, np.float32(0)
    for direction in range(2):
        for home in range(floors_w.shape[1]):
            node, start_w = (
                (direction, home),
                _raise_to_zero_power(reach, floors_w, direction, home),
            )
            span_w = max(np.float32(narrow_int32(request_w[node] - start_w)), zero_w)
            least_w = max(np.float32(narrow_int32(minimum_w[node] - start_w)), zero_w)
            claims.span_w[node] = span_w = span_w if request_w[node] > 0 else zero_w
            claims.minimum_w[node] = least_w if minimum_w[node] > 0 else zero_w
            claims.floor_w[node] = floor_w = get_power_w(floors_w, reach, direction, home)
            claims.need_w[node] = min(max(np.float32(need_w[node]) - floor_w, zero_w), span_w)


@kernel
def add_growth(reach: Reach, floors_w: Int32Array, growth_w: Float32Array) -> Int32Array:
    """Return the limits that give `growth_w` above `floors_w`."""
    limits_w = np.empty_like(floors_w)
    for direction in range(2):
        for home in range(floors_w.shape[1]):
            start_w, added_w = (
                _raise_to_zero_power(reach, floors_w, direction, home),
                growth_w[direction, home],
            )
            limit_w = narrow_int32(start_w + narrow_int32(added_w))
            limits_w[direction, home] = limit_w if added_w >= 1 else floors_w[direction, home]
    return limits_w


@kernel
def compute_growth_w(reach: Reach, floors_w: Int32Array, limits_w: Int32Array) -> Float32Array:
    """Invert `add_growth`."""
    growth_w = np.empty(floors_w.shape, np.float32)
    for direction in range(2):
        for home in range(floors_w.shape[1]):
            start_w = _raise_to_zero_power(reach, floors_w, direction, home)
            added_w = np.float32(narrow_int32(limits_w[direction, home] - start_w))
            growth_w[direction, home] = max(added_w, np.float32(0))
    return growth_w


@kernel
def measure_demand_change(
    home_start: Int32Array, requests: Requests, planned_w: Int32Array
) -> tuple[Float32Array, Int32Array]:
    """Return each range's relative change of demand, and the largest growth of one request."""
    fractions = np.zeros(len(home_start) - 1, np.float32)
    growth_w = np.zeros(len(fractions), np.int32)
    for index in range(len(fractions)):
        for direction in range(2):
            total_w = total_change_w = largest_w = 0
            for home in get_span(home_start, index):
                node = direction, home
                default_w = abs(requests.defaults_w[node] - planned_w[0, direction, home])
                need_w = abs(requests.need_w[node] - planned_w[1, direction, home])
                request_w = requests.request_w[node] - planned_w[2, direction, home]
                total_w += planned_w[2, direction, home]
                total_change_w += max(need_w, abs(request_w), min(default_w, _MAX_DEFAULT_CHANGE_W))
                largest_w = max(largest_w, request_w)
            fractions[index] = max(fractions[index], total_change_w / max(total_w, 1))
            growth_w[index] = max(growth_w[index], largest_w)
    return fractions, growth_w
