"""`check_setpoints_fit_target` on a dispatch whose setpoints grow by a revision."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.protocol.gateway_frames import LAPSED, LEASED, OFFLINE
from checks.promises.report_checks import check_setpoints_fit_target


class FakeFrame(dict):
    def __init__(self, sent_s, **fields):
        super().__init__(fields, shard=0, lease_id=[1, 1])
        self.sent_s = sent_s


@pytest.mark.parametrize(
    ("statuses", "totals_w", "expected"),
    [
        ((OFFLINE, LAPSED), (-10_000, -13_000), True),
        ((OFFLINE, LAPSED), (-10_000, -16_000), False),  # more than the home's lapse can be
        ((OFFLINE, LAPSED), (-11_000, -13_000), False),  # the plan itself passes the target
        ((OFFLINE, OFFLINE), (-10_000, -13_000), False),
        ((LEASED, LEASED), (-10_000, -13_000), False),
    ],
)
def test_revision_may_pass_the_target_only_by_an_ended_lapse(statuses, totals_w, expected):
    limit_w = np.array([5000])
    frames = {
        "Envelopes": [FakeFrame(-20, export_limit_w=limit_w, import_limit_w=limit_w)],
        "Telemetry": [FakeFrame(2 * i - 1, status=np.array([statuses[i]])) for i in range(2)],
        "Setpoints": [FakeFrame(2 * i, total_w=totals_w[i]) for i in range(2)],
    }
    report = {"sequence": 1, "target_mw": -0.01, "fallback_mw": 0, "unconfirmed_mw": 0}
    record = SimpleNamespace(
        history=[report | {"latency_ms": 10}],
        list_frames=frames.get,
        group_frames=lambda frame_type: {0: frames[frame_type]},
        get_issue_time_s=lambda _: 0,
    )
    assert [has_passed for has_passed, _ in check_setpoints_fit_target(record)] == [expected]
