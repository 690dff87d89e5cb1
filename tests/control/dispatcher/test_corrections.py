"""Corrections of an absolute target between dispatches."""

from msgspec.structs import replace

from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.messages import MeteredBaseline, Summary
from cellvpp.protocol.views import Report
from tests.control.support import hold_messages, start_cluster


def test_head_survives_correcting_a_dispatch_that_addressed_no_shard():
    cluster = start_cluster()
    (head,) = cluster.list_heads(DISPATCHER_GROUP)
    head.market.store_baseline(MeteredBaseline(DISPATCHER_GROUP, 0, 0, 0.0, 1.0))
    hold_messages(cluster, Summary)
    head.market.offers.withdraw_offers(slice(None))
    target = replace(cluster.create_target(0), export_change_mw=None, net_export_mw=1.0)
    assert cluster.send_request(target, Report).accepted_mw == 0
    cluster.run_for(2)
    assert cluster.list_heads(DISPATCHER_GROUP) == [head]
