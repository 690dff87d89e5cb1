from cellvpp.consensus.directory import Directory
from cellvpp.consensus.membership import Member, Membership
from cellvpp.consensus.messages import Claim, Heartbeat
from cellvpp.consensus.outbox import Outbox
from cellvpp.consensus.peers import Peers
from cellvpp.consensus.storage import RecoveredState
from cellvpp.consensus.timing import ConsensusTiming


def test_claim_can_be_withdrawn_after_a_late_announcement_of_an_earlier_incarnation():
    observer, leader, earlier = Member(0, 7), Member(1, 20), Member(1, 10)
    peers = Peers(Outbox(observer), ConsensusTiming(), RecoveredState())
    peers.handle_heartbeat(1, Heartbeat(leader.incarnation, 1, 1, observer.incarnation, 0, None))
    directory = Directory({0: (0, 1, 2)}, peers)
    directory.replace_claims(leader, [Claim(0, 2, True, Membership((0, 1, 2)), None)])
    assert directory.find_leader(0, 2) == 1
    directory.replace_claims(earlier, [])
    directory.replace_claims(leader, [])
    assert directory.find_leader(0, 2) is None
