import numpy as np

from cellvpp.numerics.arrays import EXPORT, IMPORT
from tests.simulator.virtual.clusters import FEEDER_GROUP, start_cluster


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
