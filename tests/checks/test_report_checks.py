"""The checks of setpoints and reports, on a dispatch of -10 kW with one correction."""

from types import SimpleNamespace

import numpy as np
import pytest

from checks.promises import report_checks
from checks.promises.record import Frame
from checks.promises.report_checks import check_setpoints_fit_target


class FakeFrame(dict):
    def __init__(self, sent_s, shard, total_w):
        super().__init__(total_w=total_w, lease_id=[1, 1])
        self.sent_s, self.link = sent_s, (shard, 0)


def list_verdicts(frames, fallback_kw=0):
    report = {"sequence": 1, "target_mw": -0.01, "unconfirmed_mw": 0}
    record = SimpleNamespace(
        history=[report | {"fallback_mw": fallback_kw / 1000}],
        list_frames=lambda _: frames,
        get_issue_time_s=lambda _: 0,
        count_elements=lambda _: 10,
    )
    return [has_passed for has_passed, _ in check_setpoints_fit_target(record)]


@pytest.mark.parametrize(
    ("fallback_kw", "totals_kw", "expected"),
    [
        (0, [(-7, -3), (-9, -1)], True),
        (0, [(-7, -3), (-7, -3.1)], False),
        (0, [(-7, -3.1), (-7, -3)], False),
        (3, [(-7, -3), (-9, -4)], True),
        (3, [(-7, -3), (-9, -5)], False),
        (-3, [(-7, -3), (-9, -4)], False),
    ],
)
def test_setpoints_may_pass_the_target_only_by_an_opposing_lapse(fallback_kw, totals_kw, expected):
    frames = [
        FakeFrame(correction + shard / 100, shard, 1000 * total_kw)
        for (correction, shard), total_kw in np.ndenumerate(totals_kw)
    ]
    assert list_verdicts(frames, fallback_kw) == [expected]


@pytest.mark.parametrize(("corrected_w", "expected"), [(-6900, True), (-7100, False)])
def test_correction_that_reaches_only_one_shard_may_not_pass_the_target(corrected_w, expected):
    frames = [FakeFrame(*each) for each in [(0, 0, -7000), (0.01, 1, -3000), (1, 0, corrected_w)]]
    assert list_verdicts(frames) == [expected]


@pytest.mark.parametrize(("corrected_s", "expected"), [(1.9, True), (1.4, False)])
def test_report_may_omit_only_a_correction_that_can_have_overtaken_it(
    monkeypatch, corrected_s, expected
):
    frames = [
        Frame(0, sent_s, {"lease_id": [1, 1], "is_final": True, "total_w": total_w})
        for sent_s, total_w in ((1.0, -10_000), (corrected_s, -5000))
    ]
    shard = SimpleNamespace(id=0, rounds=[], telemetry=[], has_lapsed=lambda *_: False)
    monkeypatch.setattr(report_checks, "iterate_shards", lambda _: [shard])
    monkeypatch.setattr(report_checks, "_get_expiries_s", lambda _: {(0, 1, 1): 12})
    record = SimpleNamespace(
        history=[{"sequence": 1, "fallback_mw": 0, "expected_range_mw": [-0.01, -0.01]}],
        group_frames=lambda _: {0: frames},
        get_answer_times=lambda: {1: 2.0},
        get_issue_time_s=lambda _: 0,
        count_elements=lambda _: 10,
    )
    results = report_checks.check_shortfall_is_explicit(record)
    assert [has_passed for has_passed, _ in results] == [expected]
