"""Reports after a fleet's restart at 10 s. One home with 5 kW of solar stays offline."""

from datetime import UTC, datetime

import numpy as np
import pytest

from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from checks.promises import true_power_checks
from checks.promises.live_envelopes import ShardEnvelopes
from checks.promises.promise import LEASED, OFFLINE
from checks.promises.record import Exchange, Frame, Phase, Record, RunSettings, TrueSample

LAPSE_MW = -0.003  # from its limit of 4 kW to its default of 1 kW


def create_frame(frame_type, time_s, boot_id=1, **arrays):
    fields = {"type": frame_type, "shard": 0, "gateway": 1, "model_version": 1}
    fields |= {"token": [boot_id, 0], "lease_id": [1, 1]}
    return Frame(
        0, time_s, fields | {key: np.int32([each]) for key, each in arrays.items()}, time_s
    )


def check_reports(monkeypatch, reported_mw, status):
    readings = {"load_w": 0, "preferred_w": 5000, "default_export_w": 1000, "default_import_w": 0}
    readings |= {"settled_epoch": 1, "settled_sequence": 1}
    frames = [
        create_frame("Poll", 0),
        create_frame("Telemetry", 1, status=LEASED, **readings),
        create_frame("Envelopes", 2, duration_s=12, export_limit_w=4000, import_limit_w=0),
        create_frame("Telemetry", 5, status=LEASED, **readings),
        create_frame("Telemetry", 11, boot_id=2, status=status, **readings),
    ]
    record = Record(RunSettings("town", "realistic", 0, False), {}, 0.0, frames=frames)
    record.phases.append(Phase("kill gateway 1 for 1 s", 9, 10))
    for sequence, time_s in enumerate(range(20, 80, 4)):
        report = {
            "sequence": sequence,
            "issued_at": datetime.fromtimestamp(time_s, UTC).isoformat(),
            "target_mw": 0,
            "fallback_mw": reported_mw,
            "expected_range_mw": [reported_mw, reported_mw],
        }
        record.history.append(report)
        record.exchanges.append(Exchange(0, "POST", "/v1/dispatches", {}, 0, time_s, 200, report))
        record.true_samples.append(TrueSample(0, time_s + 3.5, 0, 0))
    grid = open_grid(GridSpec(homes=1, cells=1, feeders=1)).build(range(1))
    shard = ShardEnvelopes(record, 0, grid, has_moved_cell=False)
    monkeypatch.setattr(true_power_checks, "iterate_shards", lambda _: [shard])
    assert len(list(true_power_checks.iterate_true_changes(record))) == len(record.history) - 1
    return all(passed for passed, _ in true_power_checks.check_reports_match_true_power(record))


@pytest.mark.parametrize(
    ("status", "reported_mw", "expected"),
    [
        (OFFLINE, LAPSE_MW, True),
        (OFFLINE, 0, False),
        (OFFLINE, 2 * LAPSE_MW, False),
        (LEASED, 0, True),
        (LEASED, LAPSE_MW, False),
    ],
)
def test_report_after_a_restart_must_state_the_true_lapse(
    monkeypatch, status, reported_mw, expected
):
    assert check_reports(monkeypatch, reported_mw, status) == expected
