from cellvpp.leases.horizons import Horizon
from cellvpp.leases.terms import LeaseRequest, Token
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.protocol.messages import Grants
from tests.control.support import hold_messages
from tests.simulator.virtual.clusters import CELL_GROUP, record_messages, start_cluster


def test_round_ignores_a_token_and_a_grant_that_arrive_between_its_steps():
    cluster = start_cluster()
    held, frames = hold_messages(cluster, Grants), record_messages(cluster, Envelopes)
    cluster.run_for(12)
    head = cluster.list_heads(CELL_GROUP)[-1]
    issuer, [(gateway, request)] = head.envelopes.issuer, head.telemetry.list_requests()
    grant_id, grant_expiry_s = issuer.grants.newest_id, issuer.grants.expiry_s[Horizon.FAST].max()
    frames.clear()

    steps = issuer.start_round(issuer.ledger.limits, None, lambda: None)
    next(steps)
    issuer.grants.accept(held[-1].message)
    newer_token = Token(request.token.boot_id, request.token.time_s + 0.01)
    gateway.request = LeaseRequest(newer_token, head.context.now_s)
    list(steps)
    cluster.wait_until(lambda: frames)

    assert frames[0].token == request.token
    assert issuer.released_id == grant_id < issuer.grants.newest_id
    assert 0 < frames[0].duration_s.max() < grant_expiry_s - request.received_s
