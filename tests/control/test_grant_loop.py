import numpy as np

from cellvpp.audit.headroom import find_headroom_violations
from cellvpp.audit.records import HeldEnvelopes
from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.simulator.field_events import CutCells, DerateFeeders
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from cellvpp.simulator.virtual.seeds.default_changes import scale_defaults
from tests.simulator.virtual.clusters import CELL_GROUP, FEEDER_GROUP, GRID, start_cluster


def test_exceeded_import_row_leaves_live_export_grants_in_the_headroom():
    grants = start_cluster().list_heads(FEEDER_GROUP)[-1].grants
    rows, charges = grants.create_rows(), grants.ledger.limits.copy()
    newest = grants.ledger.limits = charges.copy()
    newest[EXPORT, 0] //= 2  # cell 0 still holds an older, larger grant
    charges[IMPORT] = 100_000_000

    totals_w = grants.compute_fitting_totals(rows, charges)

    np.testing.assert_array_equal(totals_w[EXPORT], charges[EXPORT])
    np.testing.assert_array_equal(totals_w[IMPORT], newest[IMPORT])


def test_headroom_covers_the_old_default_of_an_absent_cell_but_not_its_excess_grant():
    grants = start_cluster().list_heads(FEEDER_GROUP)[-1].grants
    ledger = grants.ledger
    ledger.limits, charges = ledger.default_charges.copy(), ledger.default_charges.copy()
    ledger.limits[:, 0] //= 2  # a lower default, which cell 0 has not acknowledged
    charges[[EXPORT, IMPORT]] = 100_000_000

    totals_w = grants.compute_fitting_totals(grants.create_rows(), charges)

    assert totals_w[:, 0].any()
    np.testing.assert_array_equal(totals_w, ledger.default_charges[[EXPORT, IMPORT]])


def test_newest_grants_alone_are_below_the_defaults_of_homes_that_no_message_reaches():
    """The last round before an outage follows lower defaults and a derate."""
    events = (
        CutCells(at_s=0, cells=2, link="feeder"),
        CutCells(at_s=69, cells=3),
        DerateFeeders(at_s=70, feeders=1, factor=0.001),
        KillNode(at_s=78, node=[0, 1, 2]),
    )
    cluster = VirtualCluster(Scenario(grid=GRID, duration_s=150, events=events))
    run = VirtualRun(cluster)
    for group in CELL_GROUP, FEEDER_GROUP:
        cluster.loop.call_later(60, scale_defaults, cluster, group, 0.25)

    records = run.play_to_end()

    _, headroom = records.headroom[-1]
    held = records.list_field_records(HeldEnvelopes)[-1]
    np.testing.assert_array_equal(held.held_w, held.unleased_w)
    assert (held.held_w > headroom.computed_w - headroom.old_default_w).all()
    assert list(find_headroom_violations(records)) == []
