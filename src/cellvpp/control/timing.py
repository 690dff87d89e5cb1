"""The periods and timeouts of the control loops."""

import msgspec

from cellvpp.leases.terms import LeaseMargins


class Timing(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Every node of a cluster must use the same values."""

    envelope_lease_s: float = 12.0
    grant_lease_s: float = 20.0
    renewal_s: float = 4.0
    retry_s: float = 0.5
    target_validity_s: float = 12.0
    dispatch_interval_s: float = 4.0
    report_cutoff_s: float = 2.0
    report_grace_s: float = 0.01
    baseline_memory_s: float = 300.0  # how long a lapsed home's baseline keeps its last envelope
    margins: LeaseMargins = LeaseMargins()
