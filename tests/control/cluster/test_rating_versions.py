from cellvpp.protocol.requests import DerateFeeder, GetFeeder
from cellvpp.protocol.views import FeederView
from tests.control.cluster.test_known_issues import recover_first_node
from tests.control.model_change.support import start_cluster


def test_rating_version_does_not_repeat_after_a_recovery(current_clock):
    def derate_feeder(factor, version):
        return cluster.send_request(DerateFeeder(0, factor, version), FeederView)

    cluster = start_cluster(is_watched=False)
    assert derate_feeder(0.95, 0).rating_version == 1
    cluster.run_for(1)
    cluster.kill_node(0)
    cluster.run_for(3)
    lost_version = derate_feeder(0.9, 1).rating_version
    recover_first_node(cluster)
    assert cluster.send_request(GetFeeder(0), FeederView).rating_version == 1

    version = derate_feeder(0.5, 1).rating_version

    assert lost_version < version < 2**53
    assert derate_feeder(0.5, 1).rating_version == version  # a repeat
    assert {derate_feeder(0.5, old).reason for old in (0, lost_version)} == {"conflict"}
    assert derate_feeder(0.6, version).rating_version == version + 1
