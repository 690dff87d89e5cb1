"""A new head offers before its first estimate only with its predecessor's valid relief."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.control.cell import envelope_loop
from cellvpp.control.cell.evidence.relief import inherit_relief
from cellvpp.envelopes.safety.estimation import StateEstimator
from cellvpp.market.offers import DOWN
from cellvpp.protocol.gateway_frames import Telemetry
from cellvpp.protocol.messages import Summary
from cellvpp.protocol.views import Report
from tests.control.support import hold_messages
from tests.simulator.virtual.clusters import CELL_COUNT, CELL_GROUP, FEEDER_GROUP, start_cluster

FRACTIONS = np.float32([[1, 1], [1, 0.25], [1, 1]])


@pytest.fixture
def cluster(monkeypatch):
    """Every sample finds that the second cell may offer a quarter of its downward range."""
    monkeypatch.setattr(
        envelope_loop.EnvelopeLoop, "_compute_relief_fractions", lambda *_: FRACTIONS
    )
    return start_cluster()


def block_estimates(monkeypatch):
    def estimate_state(*_, **__):
        while True:
            yield

    monkeypatch.setattr(StateEstimator, "estimate_state", estimate_state)


def replace_head(cluster):
    """Return the list to which the new head's summaries are appended."""
    context, summaries = cluster.list_heads(CELL_GROUP)[-1].context, []
    process = cluster.nodes[context.settings.node_id].process

    def record_summary(packet):
        if packet.message.group == FEEDER_GROUP and packet.message.epoch > context.epoch:
            summaries.append(packet.message)

    cluster.network.add_observer(Summary, record_summary)
    process.run_step(lambda _: process.machine.replicas.start_next_term(CELL_GROUP))
    return summaries


def test_new_head_offers_and_serves_its_share_before_its_first_estimate(cluster, monkeypatch):
    offers = cluster.list_heads(CELL_GROUP)[-1].envelopes.offering.offers
    assert offers.withheld_w[1, DOWN] > 0
    block_estimates(monkeypatch)
    summaries = replace_head(cluster)

    report = cluster.post_target(-0.01)

    assert isinstance(report, Report) and report.unavailable_cell_count == 0
    assert report.delivered_mw == pytest.approx(-0.01, abs=1e-4)
    assert summaries[0].grant_request is None
    assert summaries[0].offers.available_w == pytest.approx(offers.available_w, rel=0.1, abs=100)
    assert summaries[0].offers.withheld_w == pytest.approx(offers.withheld_w, rel=0.1, abs=100)


def test_new_head_requests_its_grant_and_renews_the_leases_after_its_first_offers(cluster):
    summaries = replace_head(cluster)
    cluster.run_for(0.3)
    assert [each.grant_request is None for each in summaries[:2]] == [True, False]
    assert cluster.list_heads(CELL_GROUP)[-1].envelopes.issuer.is_leased.all()


def test_takeovers_do_not_extend_the_validity_of_the_relief(cluster, monkeypatch):
    block_estimates(monkeypatch)
    end_s, has_offers = cluster.loop.now_s + cluster.scenario.timing.offer_validity_s, []
    while cluster.loop.now_s < end_s + 1:
        summaries = replace_head(cluster)
        cluster.run_for(0.9)
        has_offers.append(bool(summaries))
    assert has_offers[0] and not has_offers[-1]


def test_relief_of_a_sample_without_telemetry_is_not_inherited(cluster, monkeypatch):
    hold_messages(cluster, Telemetry)
    head = cluster.list_heads(CELL_GROUP)[-1]
    cluster.wait_until(lambda: not head.envelopes.offering.is_offering.any())
    cluster.wait_until(lambda: head.envelopes.sample.is_offline.all())
    cluster.run_for(1)
    cluster.network.drop_rules.clear()
    block_estimates(monkeypatch)
    summaries = replace_head(cluster)
    cluster.run_for(1)
    assert cluster.list_heads(CELL_GROUP)[-1].telemetry.status.all() and not summaries


def test_relief_of_another_model_version_is_not_inherited(cluster):
    head = cluster.list_heads(CELL_GROUP)[-1]
    entry = head.state.homes.entry
    assert (inherit_relief(head.context, entry, CELL_COUNT).fractions == FRACTIONS).all()
    relief = entry.relief._replace(model_version=entry.relief.model_version - 1)
    assert inherit_relief(head.context, replace(entry, relief=relief), CELL_COUNT) is None
