"""A resource's settlement: what it was asked for, and delivered, in each 5 minutes."""

from datetime import datetime
from enum import IntEnum
from typing import Literal

import msgspec

from cellvpp.protocol.views import View


class SampleColumn(IntEnum):
    """The sums of one sample of 10 s, in seconds, MW s and counts. It is a stored format."""

    TARGET_S = 0  # for which a target was in force
    REQUESTED_MWS = 1
    MEASURED_S = 2  # 0 without a final value
    FINAL_MWS = 3
    FINAL_LOW_MWS = 4
    FINAL_HIGH_MWS = 5
    BASELINE_S = 6  # 0 without a baseline
    BASELINE_MWS = 7
    REPORT_COUNT = 8  # by `issued_at`
    JUDGED_COUNT = 9  # those whose power at the interval's end was measured
    ON_TARGET_COUNT = 10


# A `pending` row may still change. The others have final values for all, some or none of its time.
SettlementStatus = Literal["final", "partial", "missing", "pending"]


class SettlementRow(msgspec.Struct, frozen=True):
    """Export is positive. A figure that is not known is null, never 0."""

    start: datetime
    duration_s: int
    status: SettlementStatus
    target_s: float | None = None  # for which a target was in force
    requested_mwh: float | None = None  # the change from the baseline
    baseline_mwh: float | None = None
    final_mwh: float | None = None  # the change; null unless all of `duration_s` is measured
    final_low_mwh: float | None = None
    final_high_mwh: float | None = None
    measured_s: int = 0
    measured_mwh: float | None = None  # the change in `measured_s`
    measured_request_mwh: float | None = None  # the part of `requested_mwh` in that time
    report_count: int | None = None
    unmeasured_report_count: int | None = None  # which `on_target_fraction` leaves out
    on_target_fraction: float | None = None
    mean_error_mw: float | None = None
    score: float | None = None  # the mean of those of the next three that are not null
    precision_score: float | None = None
    correlation_score: float | None = None
    delay_score: float | None = None
    is_score_final: bool = False  # a delay of up to 5 minutes needs the next row's response


class SettlementPage(View, frozen=True):
    """Up to a day of rows, oldest first."""

    resource: str
    total: SettlementRow  # of the whole period, including the rows of later pages
    intervals: list[SettlementRow]
    next_since: datetime | None
