import numpy as np

from cellvpp.audit.scoring import count_unforced_lapses, score_intervals
from cellvpp.control.cell.revision import add_returned_power, plan_revision
from cellvpp.grid.spec import GridSpec
from cellvpp.market.offers import DOWN
from cellvpp.protocol.forecast import EXPECTED, FALLBACK, HIGH, LOW
from cellvpp.protocol.gateway_frames import NO_ANSWER, Setpoints
from cellvpp.protocol.messages import DELIVERED, ESTIMATE, OUTCOME_COLUMN_COUNT
from cellvpp.simulator.field_events import DerateFeeders
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.run import run_virtual
from tests.control.support import start_cluster
from tests.simulator.virtual.clusters import record_messages


def test_reported_power_stays_in_force_through_a_derate():
    scenario = Scenario(
        duration_s=40,
        grid=GridSpec(homes=9000, cells=45, feeders=3),
        desk=DeskTable(targets=(Target(0, -2.4),)),
        events=(DerateFeeders(at_s=20.1, feeders=3, factor=0.4),),
    )
    records = run_virtual(scenario, None, lambda _: None)
    scores = score_intervals(records)
    assert [(score.at_s, score.true_mw) for score in scores if not score.on_target] == []
    delivered_mw = [post.report.delivered_mw for post in records.desk]
    np.testing.assert_allclose(delivered_mw, [score.true_mw for score in scores], rtol=0.02)
    assert count_unforced_lapses(records) == 0


def test_steady_envelopes_cause_no_revision():
    cluster = start_cluster()
    frames = record_messages(cluster, Setpoints)
    cluster.post_target(-0.1)
    cluster.run_for(12)
    assert {frame.revision for frame in frames} == {0}


def test_revision_leaves_out_the_power_of_unreachable_homes():
    cluster = start_cluster()
    cluster.post_target(-0.5)
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    offering, table = head.envelopes.offering, head.telemetry.table
    confirmed_w = head.dispatch.active.acknowledgements[0].confirmed_w
    is_offering = np.arange(len(confirmed_w)) % 2 == 0
    offering.update(
        head.envelopes.issuer.ledger.limits,
        is_offering,
        head.envelopes.issuer.expiry_s,
        head.envelopes.issuer.compute_lease_lags_s(),
        head.context.now_s,
    )
    offering.setpoints_w = np.full_like(offering.setpoints_w, 100)  # only batteries can follow

    revision = plan_revision(table, offering, confirmed_w != NO_ANSWER)

    assert revision.setpoints_w.sum() == 100 * is_offering[table.home].sum()
    assert not revision.setpoints_w[~is_offering[table.home]].any()


def test_returned_power_counts_as_delivered_only_up_to_the_offers():
    cluster = start_cluster()
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    offering = head.envelopes.offering
    offering.offers.available_w[0] = 0
    offered_w = offering.offers.available_w[:, DOWN].sum(axis=1)
    fallback_w = offering.estimator.share_correction_w[:] = -offered_w - 1000
    revision = plan_revision(head.telemetry.table, offering, offering.is_offering)
    power_w = np.zeros((len(offered_w), OUTCOME_COLUMN_COUNT), np.int64)
    estimate_w = power_w[:, ESTIMATE]
    estimate_w[:, [EXPECTED, LOW, HIGH, FALLBACK]] = fallback_w[:, None]
    add_returned_power(power_w, revision.returned_w, is_absolute=False, is_sent=True)
    for column_w in (power_w[:, DELIVERED], estimate_w[:, EXPECTED]):
        np.testing.assert_array_equal(column_w, -offered_w)
    assert not estimate_w[:, FALLBACK].any()


def test_opposing_returns_in_another_cell_lower_the_delivered_power():
    power_w = np.zeros((2, OUTCOME_COLUMN_COUNT), np.int64)
    power_w[0, ESTIMATE][[EXPECTED, LOW, HIGH, FALLBACK]] = -4000
    add_returned_power(power_w, np.array([[-4000, 1500]] * 2), is_absolute=False, is_sent=True)
    assert power_w[:, DELIVERED].sum() == power_w[:, ESTIMATE][:, EXPECTED].sum() == -2500
