"""The limits that a shard's homes hold, and what set each of them."""

from typing import Final

import numpy as np

from cellvpp.control.cell.envelope_loop import EnvelopeLoop
from cellvpp.control.cell.history.sampling import HomeLimits
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.shard_model import ShardModel
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    MAX_HOME_POWER_W,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
)
from cellvpp.numerics.compiler import kernel, noalias_kernel
from cellvpp.numerics.vectorisation import get_span
from cellvpp.protocol.history import Cause

_FULL_BUDGET_FRACTION: Final = 0.99
_FETCH_TIME_TOLERANCE_S: Final = 2.0  # `fetched_s` varies with the delay of each telemetry frame


def describe_sent_limits(
    envelopes: EnvelopeLoop, model: ShardModel, cells: range, now_s: float
) -> HomeLimits:
    """Return the newest round's limits for the homes of `cells`, in new arrays."""
    home_start = model.devices.home_start[cells.start : cells.stop + 1]
    homes = np.s_[:, home_start[0] : home_start[-1]]
    limits_w = envelopes.issuer.ledger.limits[homes].copy()
    network_limits_w = envelopes.limits.uncapped_w[homes].copy()
    budget_w = envelopes.issuer.grants.get_grants(now_s)[:2, cells.start : cells.stop]
    bounds_w = model.cells.signed_defaults_w, envelopes.demand.cap_w
    full_w = np.asarray(_FULL_BUDGET_FRACTION * budget_w, np.float64)
    causes = _find_causes(home_start, limits_w, *bounds_w, full_w)
    if envelopes.limits.caps_w is not envelopes.limits.uncapped_w:
        is_capped = envelopes.limits.caps_w[homes] < network_limits_w
        np.negative(envelopes.limits.cap_numbers[homes], out=causes, where=is_capped)
    return HomeLimits(limits_w, network_limits_w, causes, np.full_like(limits_w, UNKNOWN))


class HeldLimits:
    """A direct home holds the newest round. A polled home holds the round that it last fetched."""

    def __init__(
        self, model: ShardModel, telemetry: TelemetryStore, envelopes: EnvelopeLoop
    ) -> None:
        self._model, self._telemetry, self._envelopes = model, telemetry, envelopes
        self.limit_names: dict[int, str] = {}  # by number; a home may hold a lifted limit
        self._is_polled = model.register.is_polled
        home_count = len(self._is_polled) * self._is_polled.any()  # only polled homes are read
        self._sent = HomeLimits(*np.full((4, 2, home_count), UNKNOWN, np.int32))
        self._fetched = HomeLimits(*np.array(self._sent))
        self._fetched_s = np.full(home_count, np.inf)
        self._has_fetched = np.zeros(home_count, np.bool_)  # from this head
        # A reading can precede the newest setpoints, and then shows those of the previous round.
        self.previous_setpoints_w = self._setpoints_w = envelopes.offering.setpoints_w

    @property
    def has_sent_round(self) -> bool:
        return self._envelopes.has_planned_round

    def record_round(self, now_s: float) -> None:
        """Attribute the fetches since the previous call to the round of that call."""
        self.previous_setpoints_w = self._setpoints_w
        self._setpoints_w = self._envelopes.offering.setpoints_w
        if len(self._fetched_s):
            self._record_fetches(now_s)
        self.limit_names = self._envelopes.limits.limit_names | {
            number: name
            for number, name in self.limit_names.items()
            if -number in self._fetched.causes
        }

    def describe_cells(self, cells: range, now_s: float) -> HomeLimits:
        self.limit_names |= self._envelopes.limits.limit_names
        limits = describe_sent_limits(self._envelopes, self._model, cells, now_s)
        if len(self._fetched_s):
            first_home = int(self._model.devices.home_start[cells.start])
            _copy_fetched_limits(self._fetched, first_home, limits)
        return limits

    def _record_fetches(self, now_s: float) -> None:
        cells, telemetry = range(self._model.grid.cell_count), self._telemetry
        previous = self._sent
        self._sent = describe_sent_limits(self._envelopes, self._model, cells, now_s)
        _attribute_fetches(
            (self._is_polled, telemetry.fetched_s, telemetry.fetched_limits_w),
            (previous, self._sent),
            *(self._fetched_s, self._has_fetched, self._fetched),
        )


@kernel
def _find_causes(
    home_start: Int32Array,
    limits_w: Int32Array,
    defaults_w: Int32Array,
    caps_w: Int32Array,
    full_w: Float64Array,
) -> Int32Array:
    """Return the cause of each of `limits_w`, which covers only the cells of `home_start`.

    `defaults_w` and `caps_w` cover the shard. A cell uses its budget from a sum of `full_w` on.
    """
    causes, first_home = np.empty_like(limits_w), np.uint64(home_start[0])
    for side in range(2):
        for cell in range(len(home_start) - 1):
            leased_w = 0
            for home in get_span(home_start, cell):
                leased_w += max(limits_w[side, home - first_home], 0)
            is_full = leased_w >= full_w[side, cell]
            cell_cause = Cause.FEEDER_BUDGET.value if is_full else Cause.CELL_NETWORK.value
            for home in get_span(home_start, cell):
                limit_w, cause = limits_w[side, home - first_home], cell_cause
                cause = Cause.MEASURED_VOLTAGE.value if limit_w < defaults_w[side, home] else cause
                cause = Cause.CONTRACT.value if limit_w >= caps_w[side, home] else cause
                causes[side, home - first_home] = cause
    return causes


@noalias_kernel
def _copy_fetched_limits(fetched: HomeLimits, first_home: int, limits: HomeLimits) -> None:
    """Overwrite the `limits` of the homes from `first_home` on that have fetched known ones."""
    for row in range(len(limits)):
        for side in range(2):
            source, target = fetched[row][side, first_home:], limits[row][side]
            export_w = fetched.limits_w[EXPORT, first_home:]
            import_w = fetched.limits_w[IMPORT, first_home:]
            for index in range(len(target)):
                if (export_w[index] != UNKNOWN) & (import_w[index] != UNKNOWN):
                    target[index] = source[index]


@noalias_kernel
def _attribute_fetches(
    reported: tuple[BoolArray, Float64Array, Int32Array],
    rounds: tuple[HomeLimits, HomeLimits],
    known_s: Float64Array,
    has_fetched: BoolArray,
    fetched: HomeLimits,
) -> None:
    """`reported` marks the polled homes, and has the times and limits of their last fetches.

    A new fetch is of the first of the two `rounds`. The second stands in until a home has one.
    """
    (is_polled, fetched_s, limits_w), (previous, newest) = reported, rounds
    for home in range(len(is_polled)):
        is_new = fetched_s[home] > known_s[home] + _FETCH_TIME_TOLERANCE_S
        known_s[home] = fetched_s[home]
        has_fetched[home] |= is_new
        for side in range(2 * (is_polled[home] and (is_new or not has_fetched[home]))):
            sent = previous if is_new else newest
            fetched.network_limits_w[side, home] = sent.network_limits_w[side, home]
            fetched.causes[side, home] = sent.causes[side, home]
            # The limits that an earlier head replaced are unknown, so they may explain any reading.
            previous_w = fetched.limits_w[side, home] if is_new else MAX_HOME_POWER_W
            fetched.previous_limits_w[side, home] = previous_w
    for side in range(2):
        for home in range(len(is_polled)):
            fetched.limits_w[side, home] = limits_w[side, home] if is_polled[home] else UNKNOWN
