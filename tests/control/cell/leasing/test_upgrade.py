"""A cluster restarts on the log entries of 0.3.0."""

import numpy as np
import pytest

from cellvpp.control.cell.leasing import issuer
from cellvpp.control.feeder import grant_loop
from cellvpp.leases.image import LedgerImage, encode_change
from cellvpp.numerics.arrays import GRANT_ROW_COUNT
from cellvpp.protocol.entries import LeaseRound
from cellvpp.simulator.field_events import CutCells, FieldLink
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.cell.leasing.plant import GRID


def encode_old_grants(*images):
    return encode_change(
        *(
            LedgerImage(*(None if rows is None else rows[:GRANT_ROW_COUNT] for rows in image))
            for image in images
        )
    )


def encode_zero_ceilings(old, new):
    return encode_change(old, new._replace(retired_ceilings=np.zeros_like(new.limits)))


@pytest.mark.parametrize("event", [FieldLink(at_s=0, offline=0.5), CutCells(at_s=0, cells=1)])
def test_old_leases_stay_charged_and_old_ceilings_end(monkeypatch, event):
    monkeypatch.setattr(grant_loop, "encode_change", encode_old_grants)
    monkeypatch.setattr(grant_loop, "LeaseRound", lambda change, **_: LeaseRound(change, [b"", 1]))
    cluster = VirtualCluster(Scenario(grid=GRID, events=[event]))
    watch_promises(cluster)
    cluster.wait_until_ready()
    cluster.run_for(12)
    monkeypatch.setattr(issuer, "encode_change", encode_zero_ceilings)
    cluster.run_for(4)
    (shard,) = cluster.fleet.machine.simulations.values()
    leases = shard.homes.leases.state

    monkeypatch.undo()
    for node_id, node in enumerate(cluster.nodes):
        cluster.kill_node(node_id)
        node.start()
    cluster.start_scenario()
    cluster.run_for(12)
    assert leases.held_w.sum() > 1.5 * leases.default_w.sum()
