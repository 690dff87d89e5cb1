import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.audit.run import audit_run
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import run_steps
from cellvpp.leases.horizons import Horizon
from cellvpp.leases.terms import LeaseRequest, Token
from cellvpp.numerics.arrays import EXPORT
from cellvpp.protocol.gateway_frames import OFFLINE, Envelopes, Telemetry
from cellvpp.protocol.messages import Grants
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.cell.leasing.plant import Plant
from tests.control.cell.test_validation import alter_frames
from tests.control.limits.test_enforcement import lift_limit, set_limit
from tests.control.support import hold_messages
from tests.control.test_behaviour import FULL_EXPORT, play_scenario
from tests.simulator.virtual.clusters import CELL_GROUP, record_messages, start_cluster


def test_round_ignores_a_token_and_a_grant_that_arrive_between_its_steps():
    cluster = start_cluster()
    held, frames = hold_messages(cluster, Grants), record_messages(cluster, Envelopes)
    cluster.run_for(12)
    head = cluster.list_heads(CELL_GROUP)[-1]
    issuer, [(gateway, request)] = head.envelopes.issuer, head.telemetry.list_requests()
    grant_ids = issuer.grants.holders.lease_id.copy()
    grant_expiry_s = issuer.grants.expiry_s[Horizon.FAST].max()
    rows = head.envelopes.sample.rows
    frames.clear()

    target = issuer.ledger.defaults, issuer.ledger.limits
    steps = issuer.start_round(rows, target, lambda: None, head.envelopes.sample.is_offline)
    next(steps)
    issuer.grants.accept(held[-1].message)
    newer_token = Token(request.token.boot_id, request.token.time_s + 0.01)
    gateway.request = LeaseRequest(newer_token, head.context.now_s)
    list(steps)
    cluster.wait_until(lambda: frames)

    assert frames[0].token == request.token
    assert (issuer.create_grant_request(rows, None).held_ids == grant_ids).all()
    assert (grant_ids < issuer.grants.holders.lease_id).all()
    assert 0 < frames[0].duration_s.max() < grant_expiry_s - request.received_s


def test_limit_of_a_home_that_connected_after_the_sample_does_not_grow(monkeypatch):
    cluster = start_cluster()
    set_limit(cluster, feeders=(0,), export_limit_mw=0)
    cluster.run_for(12)
    head = cluster.list_heads(CELL_GROUP)[-1]
    loop, status = head.envelopes, head.telemetry.status
    take_sample = loop._take_sample

    def take_sample_without_even_homes():
        online_status = status.copy()
        status[::2] = OFFLINE
        sample = run_steps(take_sample())
        status[:] = online_status
        yield
        return sample

    monkeypatch.setattr(loop, "_take_sample", take_sample_without_even_homes)
    monkeypatch.setattr(loop.planner, "plan_cells", lambda *_: iter(()))  # keeps the large limits
    cluster.run_for(4)
    lift_limit(cluster)
    cluster.run_for(12)

    export_w = loop.issuer.ledger.limits[EXPORT]
    assert export_w[::2].max() == 0 < export_w[1::2].max()


@pytest.mark.parametrize("is_expired", [False, True])
def test_home_that_missed_rounds_holds_its_last_lease_until_that_expires(is_expired):
    cluster = start_cluster()
    cluster.run_for(12)
    issuer = cluster.list_heads(CELL_GROUP)[-1].envelopes.issuer
    select_homes, leased_w = issuer._select_homes, issuer.ledger.limits[EXPORT]
    home = (leased_w - issuer.ledger.defaults[EXPORT]).argmax()
    issuer._select_homes = lambda horizon: (
        select_homes(horizon) & (np.arange(len(leased_w)) != home)
    )

    cluster.run_for(issuer.direct_lease_s.max() + 2 if is_expired else 8)

    default_w = issuer.ledger.defaults[EXPORT, home]
    assert issuer.ledger.limits[EXPORT, home] == default_w < leased_w[home]
    expected_w = default_w if is_expired else leased_w[home]
    assert issuer.compute_held_limits()[EXPORT, home] == expected_w


def test_new_head_renews_no_limit_on_a_report_that_is_older_than_a_lease():
    cluster = start_cluster()
    frames = record_messages(cluster, Envelopes)
    head = cluster.list_heads(CELL_GROUP)[-1]
    is_old = np.arange(len(head.telemetry.status)) % 2 == 0
    age_ms = np.where(is_old, 40_000, 0).astype(np.int32)
    alter_frames(cluster, Telemetry, lambda frame: replace(frame, reading_age_ms=age_ms))

    cluster.kill_node(cluster.find_head_node(CELL_GROUP))
    cluster.wait_until(lambda: frames and frames[-1].lease_id.epoch > head.context.epoch)

    excess_w = frames[-1].export_limit_w - head.envelopes.issuer.ledger.defaults[EXPORT]
    assert excess_w[is_old].max() <= 0 < excess_w[~is_old].max()


def test_rounds_are_safe_whatever_the_planners_ask_for(monkeypatch):
    monkeypatch.setattr("cellvpp.envelopes.plans.planner.allocate_claims", lambda *_: ())
    fault = {"kind": "field_link", "offline": 0.5, "at_s": 20}
    result = audit_run(play_scenario(FULL_EXPORT, duration_s=40, events=[fault]))
    assert max(score.voltage_max_pu for score in result.scores) > 1.07
    assert result.count_violations()["voltage"] == 0


def test_direct_homes_make_room_beside_the_charges_of_polled_ones():
    plant = Plant(
        field=FieldSettings(polled_fraction=0.6), planning=Planning(minimum_headroom_fraction=1.0)
    )
    plant.cluster.run_for(300)
    plant.step_source_to(1.112)
    assert 0 < plant.run_for(20) <= 10
