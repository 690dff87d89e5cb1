import numpy as np

from cellvpp.simulator.stored_defaults import StoredDefaults
from tests.simulator.fleet.scripted_head import ScriptedHead


def test_restarted_homes_report_and_follow_their_stored_defaults(tmp_path):
    first = ScriptedHead()
    expected_w = first.state.default_w.copy()
    expected_w[:, 7] = -300, 200
    stored = StoredDefaults(tmp_path)
    for default_w in (first.state.default_w, expected_w):
        stored.save_defaults(first.shard, default_w)

    second = ScriptedHead(override_defaults=StoredDefaults(tmp_path).restore_defaults)
    telemetry = second.poll_homes()
    np.testing.assert_array_equal(second.state.applied_w, expected_w)
    assert (telemetry.default_export_w[7], telemetry.default_import_w[7]) == (-300, 200)
