"""Turns desired limits into envelope leases: rules 2, 3, 7 and 8 on the cell's side."""

from collections.abc import Callable

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, MAX_HOME_POWER_W, BoolArray, Float64Array, Int32Array
from cellvpp.control.cell.fit_cache import FitCache
from cellvpp.control.cell.grants import HeldGrants
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.envelopes.models import CellModel
from cellvpp.leases.image import encode_change
from cellvpp.leases.ledger import Ledger, Round
from cellvpp.leases.terms import LeaseId, LeaseRequest
from cellvpp.protocol.entries import LeaseRound
from cellvpp.protocol.gateway_frames import (
    LAPSED,
    NO_LEASE,
    OFFLINE,
    SETTLED,
    Envelopes,
    Telemetry,
)


class EnvelopeIssuer:
    """Runs one round at a time, because each is logged as a change from the one before."""

    def __init__(
        self, context: HeadContext, state: CellState, model: CellModel, telemetry: TelemetryStore
    ) -> None:
        timing = context.timing
        self._context = context
        self._state = state
        self._fit_cache = FitCache(model, telemetry.table.home_start)
        self._telemetry = telemetry
        self.grants = HeldGrants(model.default_grants, context.boot_id)
        self.ledger = Ledger(
            model.default_limits_w,
            telemetry.table.home_start,
            timing.envelope_lease_s,
            timing.margins,
            context.epoch,
        )
        self.ledger.inherit(state.ledger, context.now_s)
        # As of the newest committed round:
        self.released_id = LeaseId(0, 0)
        self.has_released: BoolArray = np.zeros(len(telemetry.home_counts), np.bool_)
        self.is_leased: BoolArray | None = None  # (homes,)
        self.expiry_s = np.full(len(telemetry.home_counts), -np.inf)
        # Homes that still report no lease, half a renewal period after they were sent one.
        self.is_refusing: BoolArray = np.zeros(len(telemetry.status), np.bool_)
        self._unconfirmed_since_s = np.full(len(telemetry.status), np.inf)

    def record_telemetry(self, gateway: Gateway, frame: Telemetry) -> None:
        """Apply the releases in `frame`, which has been stored, and update `is_refusing`."""
        context, homes = self._context, gateway.homes
        self.ledger.release(frame.lease_id, frame.status == SETTLED, homes.start)
        since_s = self._unconfirmed_since_s[homes]
        since_s[self._telemetry.status[homes] != LAPSED] = np.inf
        self.is_refusing[homes] = since_s < context.now_s - context.timing.renewal_s / 2

    def compute_unconfirmed_fraction(self, gateway: Gateway) -> float:
        """Return the fraction of homes that were lapsed, and have only just been sent a lease."""
        is_unconfirmed = self._unconfirmed_since_s[gateway.homes] < np.inf
        return float((is_unconfirmed & ~self.is_refusing[gateway.homes]).mean())

    def start_round(self, desired_w: Int32Array, on_sent: Callable[[], None]) -> Task:
        """Commit a round for the homes that have asked, send it, and then call `on_sent`.

        The grants and the tokens are all read before the first yield. Any that arrive later wait
        for the next round, as if the network had delayed them.
        """
        context, telemetry = self._context, self._telemetry
        grants = self.grants.get_grants(context.now_s)
        grant_expiry_s = self.grants.holders.expiry_s.copy()
        requests = telemetry.list_requests()
        grant_id = self.grants.newest_id
        holds_newest = self.grants.holders.lease_id == grant_id.pack()
        has_grant = self.grants.check_validity(context.now_s + context.timing.margins.settle_s)
        is_leased = (telemetry.status != OFFLINE) & telemetry.expand_to_homes(has_grant)
        lapsed_homes = np.flatnonzero(is_leased & (telemetry.status == LAPSED))
        lease_round = yield from self.ledger.issue_round_in_steps(
            desired_w,
            is_leased,
            lambda limits_w, cells: self._fit_cache.check_fit(limits_w, grants, cells),
            context.now_s,
        )
        yield
        frames = [
            (
                gateway,
                request,
                self._build_frame(gateway, request, lease_round, is_leased, grant_expiry_s),
            )
            for gateway, request in requests
        ]

        def send_round() -> None:
            for gateway, request, frame in frames:
                context.send_to_gateway(gateway.id, frame)
                self.expiry_s[gateway.cells] = np.add(
                    frame.duration_s, request.received_s, dtype=float
                )
            self.released_id, self.has_released = grant_id, lease_round.fits & holds_newest
            self.is_leased = is_leased
            since_s = self._unconfirmed_since_s
            since_s[lapsed_homes] = np.minimum(since_s[lapsed_homes], context.now_s)
            on_sent()

        context.commit(LeaseRound(encode_change(self._state.ledger, lease_round.image)), send_round)

    def _build_frame(
        self,
        gateway: Gateway,
        request: LeaseRequest,
        lease_round: Round,
        is_leased: BoolArray,
        grant_expiry_s: Float64Array,
    ) -> Envelopes:
        timing = self._context.timing
        longest_s = timing.margins.compute_settled_duration_s(
            request, grant_expiry_s[gateway.cells]
        )
        # An inherited limit or a default may exceed what the frame can carry.
        limits_w = (
            lease_round.image.limits[:, gateway.homes].clip(max=MAX_HOME_POWER_W).astype(np.int16)
        )
        limits_w[EXPORT, ~is_leased[gateway.homes]] = NO_LEASE
        return Envelopes(
            gateway.first_cell,
            gateway.cell_count,
            request.token,
            lease_round.lease_id,
            longest_s.clip(0, timing.envelope_lease_s).astype(np.float32),
            limits_w[EXPORT],
            limits_w[IMPORT],
        )
