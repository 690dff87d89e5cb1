from cellvpp.protocol.model_frames import ModelStatus
from tests.control.cell.test_validation import list_alarms
from tests.control.model_change.support import (
    apply_change,
    compile_change,
    get_model,
    list_faults,
    start_change,
    start_cluster,
    wait_for_stage,
)


def send_statuses(cluster, ready_digest, duration_s):
    """Act as gateway 0, which only one node hears. Return that node's last offer."""
    process = cluster.nodes[1].process
    for _ in range(duration_s):
        status, now_s = ModelStatus(ready_digest), process.clock.read_s()
        offer = process.machine.activator.answer_gateway(0, status, now_s)
        cluster.run_for(1)
    return offer


def test_activation_waits_for_a_gateway_that_is_loading_the_model():
    cluster = start_cluster()
    index = compile_change(cluster, added_homes=2)
    start_change(cluster, index)
    offer = send_statuses(cluster, index.previous_digest, 70)
    assert (offer.active.version, offer.proposed.digest) == (1, index.digest)
    change = get_model(cluster).change
    assert (change.stage, change.unready_gateways) == ("preparing", [0])
    assert cluster.post_target(-0.01).unavailable_cell_count == 0
    assert send_statuses(cluster, index.digest, 12).active.digest == index.digest
    wait_for_stage(cluster, "active")
    assert list_faults(cluster) == []


def test_change_is_aborted_if_a_gateway_never_loads_the_model():
    cluster = start_cluster()
    index = compile_change(cluster, added_homes=2)
    start_change(cluster, index, timeout_s=30)
    send_statuses(cluster, index.previous_digest, 35)
    assert wait_for_stage(cluster, "aborted").error == "gateways [0] did not load it"
    assert list_faults(cluster) == []


def test_gateway_that_is_down_stops_delaying_a_change():
    cluster = start_cluster()
    index = compile_change(cluster, added_homes=2)
    start_change(cluster, index)
    send_statuses(cluster, index.previous_digest, 1)
    wait_for_stage(cluster, "active")


def test_model_change_after_an_expired_dispatch_raises_no_alarm():
    cluster = start_cluster()
    cluster.post_target(-0.01)
    cluster.run_for(15)

    apply_change(cluster, added_homes=1)
    cluster.run_for(12)

    assert list_alarms(cluster) == []
