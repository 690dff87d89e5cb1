from cellvpp.control.node import MAX_QUEUED_CALL_COUNT
from cellvpp.control.warm_up import create_node
from cellvpp.protocol.messages import Call
from cellvpp.protocol.requests import GetCell, GetHome, ListFeeders, Refusal
from tests.control.support import start_cluster


def test_reads_follow_renewals_and_a_retry_is_answered_once():
    node, slices = create_node(1), []
    scheduler, node._answer_call = node._scheduler, lambda call: slices.append(call.request.id)
    for cell in (0, 1, 0, 2):
        node.receive_from_node(0, Call(2, 0, (1, cell), GetCell(cell), None), 0.0)
    scheduler.start_task(2, (slices.append("envelopes") for _ in range(2)))
    scheduler.finish_tasks()
    assert slices == ["envelopes", "envelopes", 0, 1, 2]


def test_large_reads_wait_for_an_imminent_dispatch_and_overflow_is_refused():
    cluster, responses, reports = start_cluster(), [], []
    for interval_s in (4, 3.98):
        cluster.submit_request(0, cluster.create_target(-0.1), reports.append)
        cluster.run_for(interval_s)
    reads = [ListFeeders(), GetHome(0), *[GetCell(0)] * MAX_QUEUED_CALL_COUNT]
    for request in reads:
        cluster.submit_request(0, request, responses.append)
    cluster.run_for(0.02)
    assert cluster.post_target(-0.1).sequence == 3
    assert {type(response) for response in responses} == {Refusal}
    assert responses[0].reason == "overloaded"
    cluster.run_for(0.4)
    assert len(responses) == len(reads)
    assert sum(isinstance(response, bytes) for response in responses) >= MAX_QUEUED_CALL_COUNT
