"""Turns desired limits into envelope leases: rules 2, 3, 7 and 8 on the cell's side."""

from collections import deque
from collections.abc import Callable
from functools import cache, partial
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import (
    EXPORT,
    IMPORT,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.control.cell.caps.dispatch import CapDispatch
from cellvpp.control.cell.leasing.grant_needs import GrantNeeds
from cellvpp.control.cell.leasing.grants import HeldGrants
from cellvpp.control.cell.measured_state import MeasuredState
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.leases.horizons import Horizon
from cellvpp.leases.image import encode_change
from cellvpp.leases.ledger import Ledger, Lifetimes, Requests, Round
from cellvpp.leases.terms import LeaseClass, LeaseId, LeaseRequest
from cellvpp.protocol.conditions import encode_conditions
from cellvpp.protocol.entries import LeaseRound
from cellvpp.protocol.gateway_frames import (
    LAPSED,
    LEASED,
    NO_LEASE,
    OFFLINE,
    Envelopes,
)
from cellvpp.protocol.messages import GrantRequest

_MAX_AWAITING_COUNT: Final = 1024  # earlier confirmations take effect, but get no answer


class _HomeClass(NamedTuple):
    terms: LeaseClass
    is_member: BoolArray  # (homes,)
    lease_s: Float64Array  # (cells,) at most `terms.lease_s`


class EnvelopeIssuer:
    """Runs one round at a time, because each is logged as a change from the one before."""

    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        measured: MeasuredState,
        telemetry: TelemetryStore,
        is_polled: BoolArray,
    ) -> None:
        timing, home_start = context.timing, telemetry.table.home_start
        model = measured.get_model(Horizon.DEFAULT)
        self._context, self._state, self._measured = context, state, measured
        self._logged_image = state.ledger  # then each round's, which shares its unchanged arrays
        self._telemetry = telemetry
        self._get_fit_cache = cache(measured.create_fit_cache)
        self._awaiting_commit: deque[Callable[[], None]] = deque(maxlen=_MAX_AWAITING_COUNT)
        self._needs = GrantNeeds(measured)
        topology = context.topology
        extension_s = topology.index.get_lease_extensions_s(topology.get_shard(context.group))
        self.direct_lease_s = timing.envelope_lease_s + extension_s  # (cells,)
        self._classes = {Horizon.FAST: _HomeClass(timing.direct, ~is_polled, self.direct_lease_s)}
        if timing.polled and is_polled.any():
            lease_s = np.full_like(extension_s, timing.polled.lease_s)
            self._classes[Horizon.SLOW] = _HomeClass(timing.polled, is_polled, lease_s)
        self.grants = HeldGrants(
            model.default_grants, context.boot_id, timing.lease_extension_s - extension_s
        )
        lifetimes = Lifetimes(
            timing.compute_lifetime_s(timing.polled or LeaseClass()),
            timing.compute_lifetime_s(timing.direct),
        )
        self.ledger = Ledger(model.default_limits_w, home_start, lifetimes, context.epoch)
        self.ledger.inherit(state.ledger, context.now_s + state.model.old_lease_s)
        # For the following rounds; replace the array to change it.
        self.target_defaults_w = model.default_limits_w
        # As of the newest committed round:
        self.released_id = LeaseId(0, 0)
        self.has_released: BoolArray = np.zeros(self.grants.expiry_s.shape, np.bool_)
        self.is_leased: BoolArray | None = None  # (homes,)
        self.expiry_s = np.full(len(telemetry.status), -np.inf)
        # Homes that still report no lease, half a renewal period after they were sent one.
        self.is_refusing: BoolArray = np.zeros(len(telemetry.status), np.bool_)
        self._unconfirmed_since_s = np.full(len(telemetry.status), np.inf)

    def record_telemetry(self, gateway: Gateway) -> None:
        """Apply the releases and defaults that `gateway` has reported, and update `is_refusing`."""
        context, telemetry = self._context, self._telemetry
        homes, span = gateway.homes, gateway.home_span
        self.ledger.release(telemetry.settled_id[span], span.start)
        reported_w = telemetry.default_w[:, span] * (telemetry.status[span] != OFFLINE)
        self.ledger.charge_reported_defaults(reported_w, span.start)
        since_s = self._unconfirmed_since_s[homes]
        since_s[telemetry.status[homes] != LAPSED] = np.inf
        self._unconfirmed_since_s[homes] = since_s  # a copy if `homes` is an index array
        self.is_refusing[homes] = since_s < context.now_s - context.timing.renewal_s / 2

    def has_inherited_leases(self) -> bool:
        """Return whether an online home holds a lease that this head has yet to renew."""
        return bool((self._telemetry.status[self.expiry_s == -np.inf] == LEASED).any())

    def compute_unconfirmed_fraction(self, gateway: Gateway) -> float:
        """Return the fraction of homes that were lapsed, and have only just been sent a lease."""
        is_unconfirmed = self._unconfirmed_since_s[gateway.homes] < np.inf
        return float((is_unconfirmed & ~self.is_refusing[gateway.homes]).mean())

    def find_unsafe_defaults(self) -> Int64Array:
        """Return the homes whose old default keeps their cell from fitting its grant."""
        charges_w, now_s = self.ledger.default_charges, self._context.now_s
        grants = self.grants.nest_grants(now_s)[Horizon.FAST]
        is_unfit = (self._needs.compute_default_grants(charges_w) > grants).any(axis=0)
        is_unfit &= self.grants.is_valid_at(now_s)
        if not is_unfit.any():
            return np.zeros(0, np.int64)
        is_old = (charges_w > self.ledger.defaults).any(axis=0)
        return np.flatnonzero(is_old & self._telemetry.expand_to_homes(np.asarray(is_unfit)))

    def set_ceilings(self, leases_w: Int32Array, defaults_w: Int32Array | None) -> None:
        """Cap the leases of the following rounds, and the defaults that they send.

        Homes write each new default to storage, so a capped default does not follow its cap upward.
        """
        ledger, target_w = self.ledger, self.target_defaults_w
        if defaults_w is not None:
            capped_w = np.minimum(defaults_w, ledger.defaults)
            target_w = np.where(defaults_w < target_w, capped_w, target_w)
        ledger.ceilings, ledger.target_defaults = leases_w, target_w

    def confirm_disconnection(self, home: int, on_committed: Callable[[], None]) -> None:
        """Release the older defaults of `home`. The next round commits that."""
        self.ledger.confirm_disconnection(np.array([home], np.int32))
        self._awaiting_commit.append(on_committed)

    def create_grant_request(
        self, curves: Float32Array | None, desired_w: Int32Array
    ) -> GrantRequest:
        now_s, slow_grants = self._context.now_s, None
        if polled := self._classes.get(Horizon.SLOW):
            slow_grants = self._needs.compute_slow_grants(
                self.ledger.compute_charges(now_s, horizon=Horizon.SLOW),
                desired_w * polled.is_member,
                self.grants.get_grants(now_s),
            )
        default_grants = self._needs.compute_default_grants(self.ledger.default_charges)
        return GrantRequest(
            curves,
            self.released_id,
            self.has_released,
            default_grants,
            slow_grants,
            self._measured.list_conditions(),
        )

    def start_round(
        self,
        desired_w: Int32Array,
        thresholds_mpu: Int32Array | None,
        on_sent: Callable[[], None],
        lower_limits: Callable[[Int32Array], Int32Array] = np.asarray,
        caps: CapDispatch | None = None,
    ) -> Task:
        """Commit a round for the homes that have asked, send it, and then call `on_sent`.

        The grants and the tokens are all read before the first yield. Any that arrive later wait
        for the next round, as if the network had delayed them. `lower_limits` turns the logged
        limits into those to send.
        """
        context, telemetry = self._context, self._telemetry
        evaluate_fit = partial(self._evaluate_fit, self.grants.nest_grants(context.now_s))
        grant_expiry_s = self.grants.expiry_s.copy()
        requests = telemetry.list_requests()
        grant_id, holds_newest = self.grants.newest_id, self.grants.holds_newest()
        selected = {horizon: self._select_homes(horizon) for horizon in self._classes}
        is_leased = np.logical_or.reduce(list(selected.values()))
        lapsed_homes = np.flatnonzero(selected[Horizon.FAST] & (telemetry.status == LAPSED))
        lease_round = yield from self.ledger.issue_round_in_steps(
            {horizon: Requests(desired_w, homes) for horizon, homes in selected.items()},
            evaluate_fit,
            context.now_s,
        )
        self._measured.absorption.select_ratios(lease_round, context.now_s)
        callbacks = [on_sent, *self._awaiting_commit]
        self._awaiting_commit.clear()
        yield
        sent_image = lease_round.image._replace(limits=lower_limits(lease_round.image.limits))
        sent_round = lease_round._replace(image=sent_image)
        frames = [
            (
                gateway,
                request,
                self._build_frame(
                    gateway, request, sent_round, is_leased, grant_expiry_s, thresholds_mpu
                ),
            )
            for gateway, request in requests
        ]

        def send_round() -> None:
            for gateway, request, frame in frames:
                capped = caps.add_caps(frame, gateway, request, context.now_s) if caps else frame
                context.send_to_gateway(gateway.id, capped)
                self._record_expiry(gateway, request, frame)
            self.released_id, self.has_released = grant_id, lease_round.fits & holds_newest
            self.is_leased, self._logged_image = is_leased, lease_round.image
            since_s = self._unconfirmed_since_s
            since_s[lapsed_homes] = np.minimum(since_s[lapsed_homes], context.now_s)
            for callback in callbacks:
                callback()

        change = encode_change(self._logged_image, lease_round.image)
        conditions = encode_conditions(self._state.conditions, self._measured.list_assumptions())
        context.commit(LeaseRound(change, conditions), send_round)

    def _select_homes(self, horizon: Horizon) -> BoolArray:
        """Mark the homes of a class that have asked, and whose grant leaves time for a lease."""
        context, telemetry = self._context, self._telemetry
        terms, is_member, _ = self._classes[horizon]
        settled_s = context.now_s + context.timing.compute_margins(terms).settle_s
        is_planned = self.grants.is_valid_at(context.now_s)  # the planner fills the fast grant
        has_grant = telemetry.expand_to_homes(
            is_planned & self.grants.is_valid_at(settled_s, horizon)
        )
        return np.not_equal(telemetry.status, OFFLINE) & has_grant & is_member

    def _evaluate_fit(
        self, grants: Int32Array, horizon: Horizon, limits_w: Int32Array, cells: Int32Array
    ) -> BoolArray:
        if limits_w is self.ledger.default_charges:
            rows_fit = self._needs.compute_default_grants(limits_w) <= grants[horizon]
            return np.asarray(rows_fit.all(axis=0)[cells])
        anchored = self._measured.anchor_grants(horizon, grants[horizon])
        return self._get_fit_cache(horizon).evaluate_fit(limits_w, anchored, cells)

    def _build_frame(
        self,
        gateway: Gateway,
        request: LeaseRequest,
        lease_round: Round,
        is_leased: BoolArray,
        grant_expiry_s: Float64Array,
        thresholds_mpu: Int32Array | None,
    ) -> Envelopes:
        timing, durations_s = self._context.timing, {}
        for horizon, (terms, _, lease_s) in self._classes.items():
            longest_s = timing.compute_margins(terms).compute_settled_duration_s(
                request, grant_expiry_s[horizon, gateway.cells]
            )
            durations_s[horizon] = longest_s.clip(0, lease_s[gateway.cells]).astype(np.float32)
        limits_w = lease_round.image.limits[:, gateway.homes].copy()
        limits_w[EXPORT, ~is_leased[gateway.homes]] = NO_LEASE
        reduce_mpu, stop_mpu = (
            (None, None) if thresholds_mpu is None else thresholds_mpu[:, gateway.homes].copy()
        )
        return Envelopes(
            *gateway.header,
            request.token,
            lease_round.lease_id,
            durations_s[Horizon.FAST],
            limits_w[EXPORT],
            limits_w[IMPORT],
            durations_s.get(Horizon.SLOW),
            *self._select_defaults(gateway, is_leased),
            export_reduce_mpu=reduce_mpu,
            export_stop_mpu=stop_mpu,
            absorbed_var_per_kw=self._measured.absorption.list_sent_ratios(gateway.homes),
        )

    def _select_defaults(
        self, gateway: Gateway, is_leased: BoolArray
    ) -> tuple[Int32Array | None, Int32Array | None]:
        """Return the defaults if a home may have others, because any release acknowledges them."""
        ledger, homes = self.ledger, gateway.homes
        defaults_w = ledger.defaults[:, homes]
        is_outdated = self._telemetry.default_w[:, homes] != defaults_w
        if ledger.default_charges is not ledger.defaults:
            is_outdated |= ledger.default_charges[:, homes] != defaults_w
        if not (is_outdated & is_leased[homes]).any():
            return None, None
        return defaults_w[EXPORT].copy(), defaults_w[IMPORT].copy()

    def _record_expiry(self, gateway: Gateway, request: LeaseRequest, frame: Envelopes) -> None:
        home_counts = np.diff(gateway.home_start)
        duration_s = frame.duration_s.repeat(home_counts)
        if frame.polled_duration_s is not None:
            is_polled = self._classes[Horizon.SLOW].is_member[gateway.homes]
            np.copyto(duration_s, frame.polled_duration_s.repeat(home_counts), where=is_polled)
        self.expiry_s[gateway.homes] = np.add(duration_s, request.received_s, dtype=float)
