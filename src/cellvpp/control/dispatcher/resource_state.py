"""One resource's part of the dispatcher's replicated state: its plans, reports and settlement."""

import math
from collections.abc import Sequence

from cellvpp.consensus.blobs import Part
from cellvpp.control.dispatcher.client_sequences import ClientSequences
from cellvpp.control.dispatcher.report_archive import ReportArchive
from cellvpp.control.dispatcher.settlement.table import SettlementTable
from cellvpp.control.model_change.state import remap_fields
from cellvpp.numerics.arrays import Int32Array
from cellvpp.protocol.entries import Membership, Metered, Plan, ResourceSnapshot, Settled
from cellvpp.protocol.history import PERIOD_S
from cellvpp.protocol.requests import ListReports
from cellvpp.protocol.views import Report


class ResourceState:
    """At most one plan is without a report."""

    def __init__(self) -> None:
        self.open_plan: Plan | None = None
        self.reported_plan: Plan | None = None  # the newest
        self.first_sequence = 0  # earlier dispatches had other feeders
        # Homes that came from another resource may have applied it, so no lower one is sent again.
        self.min_resend_sequence = 0
        self.memberships: list[Membership] = []  # of the time that is not settled, oldest first
        self._last_post = ("", 0)  # the client and the sequence of the newest reported post
        self._previous_client_sequence = 0  # the newest post of another client
        self.client_sequences = ClientSequences({}, [])
        self.archive = ReportArchive()
        self.settlement = SettlementTable()
        self.unmetered_sequences: set[int] = set()  # of the reports that await a `Metered`

    @property
    def is_closed(self) -> bool:
        """Whether it has no feeder, and the period in which it lost its last one is settled."""
        if not self.memberships or self.memberships[-1].shards:
            return False
        return (self.settlement.end_s or 0) >= compute_period_end_s(self.memberships[-1].start_s)

    def open_dispatch(self, plan: Plan) -> None:
        self.open_plan = plan
        if plan.request.client_sequence is not None:
            self.client_sequences.set_sequence(plan.request.client_id, plan.request.client_sequence)

    def close_dispatch(self, report: Report) -> None:
        self.archive.add(report)
        self._await_metered(report)
        if (plan := self.open_plan) and not plan.get_origin().is_scheduled:
            self._previous_client_sequence = self.get_other_client_sequence(plan.request.client_id)
            self._last_post = plan.request.client_id, plan.sequence
        self.reported_plan, self.open_plan = plan, None

    def add_metered(self, entry: Metered) -> None:
        self.unmetered_sequences.discard(entry.sequence)
        # A timeout and readings can both be proposed before either is committed.
        # An entry without `home_fraction` is from before 0.3.0, and always applies.
        if entry.home_fraction is None or self.accepts_metered(entry):
            known_mw = None if math.isnan(entry.net_export_mw) else entry.net_export_mw
            self.archive.set_metered(entry.sequence, entry.change_mw, known_mw, entry.home_fraction)

    def accepts_metered(self, entry: Metered) -> bool:
        """Return whether `entry` is its report's first. A client may have stored that one."""
        report = self.archive.get(entry.sequence)
        return report is not None and report.metered_mw is None

    def get_other_client_sequence(self, client_id: str) -> int:
        """Return the newest reported post's sequence of any client except `client_id`, or 0."""
        last_client_id, sequence = self._last_post
        return self._previous_client_sequence if last_client_id == client_id else sequence

    def add_samples(self, entry: Settled) -> None:
        self.settlement.add_samples(entry)
        end_s = self.settlement.end_s or 0
        while len(self.memberships) > 1 and self.memberships[1].start_s <= end_s:
            del self.memberships[0]

    def remap_plans(self, old_feeders: Int32Array) -> None:
        self.open_plan, self.reported_plan = (
            plan and remap_fields(plan, old_feeders, "share_w")
            for plan in (self.open_plan, self.reported_plan)
        )

    def create_snapshot(self) -> tuple[ResourceSnapshot, list[Part]]:
        clients = self.client_sequences
        parts = [*clients.segments, *self.archive.create_snapshot()]
        parts += [self.settlement.rows] if self.settlement.recent else []
        header = ResourceSnapshot(
            open_plan=self.open_plan,
            reported_plan=self.reported_plan,
            client_sequences=clients.unsealed,
            client_segment_count=len(clients.segments),
            part_count=len(parts),
            last_post=self._last_post,
            previous_client_sequence=self._previous_client_sequence,
            unmetered_sequences=sorted(self.unmetered_sequences),
            first_sequence=self.first_sequence,
            settled=self.settlement.recent,
            min_resend_sequence=self.min_resend_sequence,
            memberships=self.memberships,
        )
        return header, parts

    def restore_snapshot(self, header: ResourceSnapshot, parts: Sequence[Part]) -> None:
        self.open_plan, self.reported_plan = header.open_plan, header.reported_plan
        self.first_sequence, self._last_post = header.first_sequence, header.last_post or ("", 0)
        self._previous_client_sequence = header.previous_client_sequence
        self.min_resend_sequence, self.memberships = header.min_resend_sequence, header.memberships
        if header.last_post is None and (plan := header.reported_plan):
            self._last_post = plan.request.client_id, plan.sequence
        if header.settled:
            self.settlement, parts = SettlementTable(parts[-1], header.settled), parts[:-1]
        archive_start = header.client_segment_count
        self.client_sequences = ClientSequences(header.client_sequences, parts[:archive_start])
        self.archive.restore_snapshot(parts[archive_start:])
        self.unmetered_sequences = set(header.unmetered_sequences or ())
        if header.unmetered_sequences is None:
            for report in self.archive.list_page(ListReports(1000, descending=True)).dispatches:
                self._await_metered(report)

    def _await_metered(self, report: Report) -> None:
        # A report without `expected_mw` is from before 0.3.0, and stays unchanged.
        if report.metered_mw is None and report.expected_mw is not None:
            self.unmetered_sequences.add(report.sequence)


def compute_period_end_s(time_s: float) -> int:
    """Return the end of the settlement period that contains the Unix time `time_s`."""
    return (int(time_s) // PERIOD_S + 1) * PERIOD_S
