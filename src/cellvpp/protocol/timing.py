"""The periods and timeouts of the control loops."""

import math
from typing import Final

import msgspec
from msgspec.structs import replace

from cellvpp.errors import InputError
from cellvpp.leases.terms import LeaseClass, LeaseMargins
from cellvpp.protocol.history import MAX_SAMPLE_INTERVAL_S

_MAXIMUM_RENEWAL_S: Final = MAX_SAMPLE_INTERVAL_S - 10  # the rest is for a failover
# In each pair, the first duration must be shorter than the second.
_ORDERED_DURATIONS: Final = (
    ("retry_s", "renewal_s"),
    ("retry_s", "report_cutoff_s"),
    ("report_cutoff_s", "request_timeout_s"),
    ("request_timeout_s", "target_validity_s"),
    ("dispatch_interval_s", "target_validity_s"),
)
# Below these, a round trip between sites and a commit take longer than the timeout or the period.
_MINIMUM_DURATIONS_S: Final = {
    "request_timeout_s": 1.0,
    "report_cutoff_s": 0.5,
    "renewal_s": 0.5,
    "dispatch_interval_s": 0.1,
    "retry_s": 0.1,
}
_MINIMUM_POLL_INTERVAL_S: Final = 1.0  # IEEE 2030.5 states `pollRate` in whole seconds
_GRANT_SLACK_S: Final = 3.0  # beyond the shortest valid grant lease, as in the default timing
_MAX_CUTOFF_LOSS_FRACTION: Final = 1 / 16  # of `report_cutoff_s`, to the drift margin of one hop


class Timing(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Every node of a cluster must use the same values."""

    envelope_lease_s: float = 12.0
    grant_lease_s: float = 20.0
    lease_extension_s: float = 36.0  # the most that a cell adds to both of those
    renewal_s: float = 4.0
    retry_s: float = 0.5
    target_validity_s: float = 12.0
    dispatch_interval_s: float = 4.0
    request_timeout_s: float = 3.5
    report_cutoff_s: float = 2.0
    report_grace_s: float | msgspec.UnsetType = msgspec.UNSET  # ignored; files of 0.3.0 have it
    baseline_memory_s: float = 300.0  # how long a lapsed home's baseline keeps its last envelope
    margins: LeaseMargins = LeaseMargins()
    polled: LeaseClass | msgspec.UnsetType = msgspec.UNSET  # without it, no polled home is leased

    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            is_checked = isinstance(value, int | float) and name != "lease_extension_s"
            if is_checked and not 0 < value <= 86_400:
                raise InputError(f"{name} must be above 0 and at most 86400, not {value}")
        if not 0 <= self.lease_extension_s <= 3600:
            raise InputError(
                f"lease_extension_s must be from 0 to 3600, not {self.lease_extension_s}"
            )
        if self.envelope_lease_s < 2 * self.renewal_s:
            raise InputError(
                f"envelope_lease_s must be at least twice renewal_s = {self.renewal_s}"
            )
        minimum_s = self.margins.compute_expiry_s(self.renewal_s, self.envelope_lease_s)
        if self.grant_lease_s < minimum_s:
            raise InputError(
                f"grant_lease_s must be at least {minimum_s:.1f}, to cover renewal_s, "
                f"envelope_lease_s and the margins, not {self.grant_lease_s}"
            )
        self._check_dispatch_timing()

    def check_minimums(self) -> None:
        """Refuse durations that are too short to work. A stored model opens without this check."""
        for name, minimum_s in _MINIMUM_DURATIONS_S.items():
            if (value := getattr(self, name)) < minimum_s:
                raise InputError(f"{name} must be at least {minimum_s:g} seconds, not {value:g}")
        if not (polled := self.polled):
            return
        if polled.renewal_s < _MINIMUM_POLL_INTERVAL_S:
            raise InputError(
                f"polled.renewal_s must be at least {_MINIMUM_POLL_INTERVAL_S:g} second, "
                f"not {polled.renewal_s:g}"
            )
        # A home fetches a lease that is up to one round old, and needs it until its next poll.
        if polled.lease_s < (minimum_s := polled.renewal_s + self.renewal_s):
            raise InputError(
                f"polled.lease_s must be at least {minimum_s:g} seconds, to cover "
                f"polled.renewal_s and renewal_s, not {polled.lease_s:g}"
            )

    def check_maximum_renewal(self) -> None:
        """Refuse a new `renewal_s` that history would take for an outage. A stored one opens."""
        if self.renewal_s > _MAXIMUM_RENEWAL_S:
            raise InputError(
                f"renewal_s must be at most {_MAXIMUM_RENEWAL_S} seconds, not "
                f"{self.renewal_s:g}, because history takes one sample per round"
            )

    def _check_dispatch_timing(self) -> None:
        for shorter, longer in _ORDERED_DURATIONS:
            shorter_s, longer_s = getattr(self, shorter), getattr(self, longer)
            if shorter_s >= longer_s:
                raise InputError(f"{shorter} = {shorter_s:g} must be below {longer} = {longer_s:g}")
        # Setpoints echo the token of the newest telemetry, which can be this old.
        drift_margin_s = self._drift_fraction * self.offer_validity_s
        if self.target_validity_s < (minimum_s := self.dispatch_interval_s + drift_margin_s):
            raise InputError(
                f"target_validity_s must be at least {minimum_s:.1f}, to cover "
                f"dispatch_interval_s and the clock drift over renewal_s = {self.renewal_s:g}, "
                f"not {self.target_validity_s:g}"
            )

    @property
    def _drift_fraction(self) -> float:
        """The part of a token's age that is deducted from a duration that counts from it."""
        return 1 - 1 / self.margins.rate_ratio

    @property
    def longest_envelope_lease_s(self) -> float:
        return self.envelope_lease_s + self.lease_extension_s

    @property
    def longest_grant_lease_s(self) -> float:
        return self.grant_lease_s + self.lease_extension_s

    @property
    def grant_slack_s(self) -> float:
        """The age up to which a grant covers a whole direct lease."""
        return self.grant_lease_s - self.margins.compute_expiry_s(0.0, self.envelope_lease_s)

    @property
    def direct(self) -> LeaseClass:
        """The class of the homes that time their leases from their own requests, at its longest."""
        return LeaseClass(self.longest_envelope_lease_s, self.renewal_s, self.margins.settle_s, 0.0)

    @property
    def slow_grant_lease_s(self) -> float:
        """Long enough for a full polled lease for as long as the fast grant is valid."""
        return self.longest_grant_lease_s + self.compute_lifetime_s(self.polled or LeaseClass())

    @property
    def lease_expiry_s(self) -> float:
        """The time after a head's end by which no home acts on any lease that came from it."""
        longest_s = self.slow_grant_lease_s if self.polled else self.longest_grant_lease_s
        return self.margins.compute_expiry_s(0.0, longest_s)

    def extend_settle_time(self, settle_s: float) -> "Timing":
        """Return this timing with at least `settle_s`, and a grant lease that covers it."""
        if settle_s <= self.margins.settle_s:
            return self
        margins = replace(self.margins, settle_s=settle_s)
        minimum_s = margins.compute_expiry_s(self.renewal_s, self.envelope_lease_s)
        grant_lease_s = max(self.grant_lease_s, math.ceil(minimum_s) + _GRANT_SLACK_S)
        return replace(self, grant_lease_s=grant_lease_s, margins=margins)

    def compute_margins(self, lease_class: LeaseClass) -> LeaseMargins:
        """Return the margins of rule 8, in which a clock allowance adds to the settle time."""
        late_s = lease_class.settle_s + lease_class.clock_allowance_s
        return LeaseMargins(self.margins.clock_drift, late_s)

    def compute_lifetime_s(self, lease_class: LeaseClass) -> float:
        """Return for how long a cell charges the longest lease of `lease_class`."""
        return self.compute_margins(lease_class).compute_expiry_s(0.0, lease_class.lease_s)

    @property
    def max_token_age_s(self) -> float:
        """The age of a head's token up to which its shares keep most of `report_cutoff_s`."""
        loss_s = _MAX_CUTOFF_LOSS_FRACTION * self.report_cutoff_s
        return loss_s / self._drift_fraction if self._drift_fraction else math.inf

    @property
    def expiry_spread_s(self) -> float:
        """How far the drift margins of two hops can spread one target's expiry at a cell head."""
        return 2 * self._drift_fraction * (self.target_validity_s + self.offer_validity_s)

    @property
    def offer_validity_s(self) -> float:
        """How long telemetry and offers stay in use: a renewal period, and time for a slow one."""
        return 1.75 * self.renewal_s

    @property
    def offer_grace_s(self) -> float:
        """How much longer an overloaded head's offers last: within their forecast and one lease."""
        return min(self.dispatch_interval_s, self.envelope_lease_s - self.offer_validity_s)
