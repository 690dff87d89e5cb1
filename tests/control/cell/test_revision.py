import numpy as np

from cellvpp.audit.scoring import count_unforced_lapses, score_intervals
from cellvpp.control.cell.revision import plan_revision
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import NO_ANSWER, Setpoints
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
