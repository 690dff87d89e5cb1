"""Open bugs of short and long pauses."""

from cellvpp.consensus.pauses import MAX_PAUSE_S
from checks.harness.consensus import ViolationError, start_cluster
from tests.consensus.test_rollback import copy_machine, resume_machine
from tests.known_issues import mark_known_issue


@mark_known_issue("K3: nothing shows a resume within 5 s that no running peer has heard")
def test_voter_that_is_resumed_within_five_seconds_elects_no_lagging_replica():
    cluster = start_cluster(seal_after_s=60.0)
    leader, resumed, lagging = cluster.placement[0]
    cluster.isolate_node(lagging)
    cluster.run_for(1.0)
    machine = copy_machine(cluster, resumed)
    cluster.commit_command()
    for node in (leader, resumed):
        cluster.kill_node(node, closes_connections=True)
    cluster.cut_links.clear()

    resume_machine(cluster, resumed, machine, 0.0)
    violations = []
    try:
        cluster.run_for(10.0)
    except ViolationError as error:
        violations.append(str(error))

    assert violations == []


@mark_known_issue("K12: a replica that has paused for over 5 s joins only unanimous elections")
def test_group_elects_a_leader_if_a_follower_pauses_while_the_leader_dies():
    cluster = start_cluster()
    leader, paused, _ = cluster.placement[0]
    cluster.commit_command()

    cluster.pause_node(paused, 2 * MAX_PAUSE_S)
    cluster.kill_node(leader)
    cluster.run_for(2 * MAX_PAUSE_S + 30.0)

    assert cluster.is_served()
