"""A model change stops a head while its node still leads, so a confirmation can reach it later."""

from cellvpp.control.host.context import HeadContext
from cellvpp.protocol.history import MAX_SAMPLE_INTERVAL_S
from tests.control.support import start_cluster
from tests.simulator.virtual.clusters import CELL_GROUP


def test_sample_that_is_confirmed_after_its_head_stopped_is_not_logged(monkeypatch):
    cluster = start_cluster()
    context, confirmations, commits = cluster.list_heads(CELL_GROUP)[-1].context, [], []
    context.confirm_leadership = confirmations.append
    cluster.run_for(MAX_SAMPLE_INTERVAL_S)
    [confirm_sample] = confirmations

    context.close()
    monkeypatch.setattr(HeadContext, "call_later", lambda _, __, callback: callback())
    context.commit = lambda entry, _: commits.append(entry)
    confirm_sample()

    assert commits == []
