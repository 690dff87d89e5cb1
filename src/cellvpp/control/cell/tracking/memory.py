"""The tracker's part of the cell group's log: its commands, and what it has learnt from them.

Invariant: a head starts with its predecessor's commands, at their true times, and with the
posterior that it had at the last of them. Nothing is inferred from readings to repair either.
"""

import math
from typing import Final

import numpy as np

from cellvpp.control.cell.resource_scope import ResourceScope
from cellvpp.control.cell.tracking.compliance import ComplianceMonitor
from cellvpp.control.cell.tracking.control_law import ControlLaw
from cellvpp.control.cell.tracking.late_homes import AnswerSample
from cellvpp.control.cell.tracking.observer import PlantObserver
from cellvpp.control.host.context import HeadContext
from cellvpp.protocol.entries import (
    DispatchLog,
    OpenLoop,
    TrackingState,
    UnresponsiveDevices,
)

# `UnresponsiveDevices` has a byte per home, so a small change waits for this period.
_FLAG_PERIOD_S: Final = 120.0
_URGENT_FLAG_FRACTION: Final = 0.005  # of the homes


class TrackerMemory:
    """Nothing waits for these entries: losing one costs only accuracy."""

    def __init__(
        self,
        context: HeadContext,
        log: DispatchLog,
        scope: ResourceScope,
        observer: PlantObserver,
        law: ControlLaw,
        compliance: ComplianceMonitor,
    ) -> None:
        self._context, self._home_count = context, len(scope.homes)
        self._resource = scope.resource
        self._observer, self._law, self._compliance = observer, law, compliance
        self.answer_samples: dict[int, AnswerSample] = {}  # by gateway id; the tracker writes them
        self._logged_devices, self._flags_logged_s = compliance.unresponsive, context.now_s
        sent_s = -math.inf
        for terms, band_w in log.commands:
            sent_s = max(context.convert_log_time(terms.logged_at).expected_s, sent_s)
            expiry_s = sent_s + terms.duration_s
            observer.commands.record_command(band_w, sent_s, expiry_s, terms.pulse)
        if log.tracking:
            self._restore_state(log.tracking)

    def commit_state(self) -> None:
        observer, now_s = self._observer, self._context.now_s
        entry = TrackingState(
            response=observer.model.values,
            link_delay_s=observer.model.link_delay_s,
            recent_shares=[
                (now_s - time_s, share_w) for time_s, share_w in self._law.recent_shares
            ],
            logged_at=self._context.create_log_time(),
            posterior=observer.model.encode_posterior(),
            samples=observer.describe_samples(now_s),
            probe_remaining_s=self._law.probe_end_s - now_s,
            answer_samples=dict(self.answer_samples),
            resource=self._resource,
        )
        self._context.commit(entry, lambda: None)
        self._commit_flags()

    def commit_exact_field(self) -> None:
        self._flags_logged_s = -np.inf
        self._commit_flags()
        self._context.commit(OpenLoop(self._resource), lambda: None)

    def _restore_state(self, entry: TrackingState) -> None:
        model, logged_s = self._observer.model, self._context.now_s
        model.link_delay_s = entry.link_delay_s
        if entry.logged_at and entry.posterior and entry.samples is not None:
            logged_s = self._context.convert_log_time(entry.logged_at).expected_s
            model.restore_posterior(entry.posterior)
            self._observer.restore_samples(entry.samples, logged_s)
        else:  # of 0.5.0 or earlier
            model.restore_values(entry.response)
        self._law.probe_end_s = logged_s + entry.probe_remaining_s
        self.answer_samples = {
            key: AnswerSample(*each) for key, each in entry.answer_samples.items()
        }
        for age_s, share_w in entry.recent_shares:
            self._law.record_share(share_w, logged_s - age_s)

    def _commit_flags(self) -> None:
        devices, now_s = self._compliance.unresponsive, self._context.now_s
        if devices is self._logged_devices:
            return
        urgent_count = _URGENT_FLAG_FRACTION * self._home_count
        is_urgent = abs(len(devices) - len(self._logged_devices)) > urgent_count
        if is_urgent or now_s >= self._flags_logged_s + _FLAG_PERIOD_S:
            self._logged_devices, self._flags_logged_s = devices, now_s
            self._context.commit(UnresponsiveDevices(self._compliance.create_flags()), lambda: None)
