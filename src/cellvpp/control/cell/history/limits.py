"""The limits that a shard's homes hold, and what set each of them."""

from typing import Final

import numpy as np

from cellvpp.control.cell.envelope_loop import EnvelopeLoop
from cellvpp.control.cell.history.sampling import HomeLimits
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.shard_model import ShardModel
from cellvpp.numerics.arrays import MAX_HOME_POWER_W, UNKNOWN
from cellvpp.protocol.history import Cause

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
    leased_w = np.add.reduceat(limits_w.clip(0), home_start[:-1] - home_start[0], axis=1)
    cell_causes = np.where(leased_w >= 0.99 * budget_w, Cause.FEEDER_BUDGET, Cause.CELL_NETWORK)
    causes = cell_causes.astype(np.int32).repeat(np.diff(home_start), axis=1)
    causes[limits_w < model.cells.signed_defaults_w[homes]] = Cause.MEASURED_VOLTAGE
    causes[limits_w >= envelopes.demand.cap_w[homes]] = Cause.CONTRACT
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
        self._polled_homes = np.flatnonzero(model.register.is_polled)
        home_count = len(self._polled_homes)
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
        if len(self._polled_homes):
            self._record_fetches(now_s)
        self.limit_names = self._envelopes.limits.limit_names | {
            number: name
            for number, name in self.limit_names.items()
            if -number in self._fetched.causes
        }

    def describe_cells(self, cells: range, now_s: float) -> HomeLimits:
        self.limit_names |= self._envelopes.limits.limit_names
        limits = describe_sent_limits(self._envelopes, self._model, cells, now_s)
        bounds = self._model.devices.home_start[[cells.start, cells.stop]]
        indices = np.arange(*self._polled_homes.searchsorted(bounds))
        indices = indices[(self._fetched.limits_w[:, indices] != UNKNOWN).all(axis=0)]
        for values, fetched in zip(limits, self._fetched, strict=True):
            values[:, self._polled_homes[indices] - bounds[0]] = fetched[:, indices]
        return limits

    def _record_fetches(self, now_s: float) -> None:
        homes, fetched = self._polled_homes, self._fetched
        cells = range(self._model.grid.cell_count)
        newest = describe_sent_limits(self._envelopes, self._model, cells, now_s)
        previous, self._sent = self._sent, HomeLimits(*(each.take(homes, 1) for each in newest))
        fetched_s = self._telemetry.fetched_s[homes]
        is_new = fetched_s > self._fetched_s + _FETCH_TIME_TOLERANCE_S
        self._fetched_s = fetched_s
        self._has_fetched |= is_new
        for sent, is_held in ((previous, is_new), (self._sent, ~self._has_fetched)):
            np.copyto(fetched.network_limits_w, sent.network_limits_w, where=is_held)
            np.copyto(fetched.causes, sent.causes, where=is_held)
        np.copyto(fetched.previous_limits_w, fetched.limits_w, where=is_new)
        fetched.limits_w[:] = self._telemetry.fetched_limits_w.take(homes, 1)
        # The limits that an earlier head replaced are unknown, so they may explain any reading.
        fetched.previous_limits_w[:, ~self._has_fetched] = MAX_HOME_POWER_W
