"""Decides whether a group that may lack committed entries continues, from which log, and when.

    waiting --operator--> recovering --lease expiry--> forced election --> serving

Each node announces a survey of its leaderless replicas, so every node can compare the logs of all
reachable nodes, including those that its own configuration omits. The operator's decision names the
end of the most advanced one, and no shorter log may win. It is stored with the high-water marks,
and ends when the group serves again.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Final

from cellvpp.consensus.directory import Directory
from cellvpp.consensus.log import ORIGIN, Position
from cellvpp.consensus.membership import Membership
from cellvpp.consensus.messages import LogSummary, Survey
from cellvpp.consensus.peers import Peers
from cellvpp.consensus.replica import Replica
from cellvpp.consensus.storage import RecoveryDecision, TombstoneRecord
from cellvpp.consensus.timing import ConsensusTiming

# A shorter outage changes no survey, so an ordinary failover costs no extra announcement.
SURVEY_DELAY_S: Final = 1.0
_REVOKED_TERM: Final = -1


class Recovery:
    """One node's view of the leaderless groups, and of the operator's decisions about them."""

    def __init__(
        self,
        replicas: dict[int, Replica],
        tombstones: dict[int, TombstoneRecord],
        peers: Peers,
        directory: Directory,
        timing: ConsensusTiming,
        lease_expiry_s: float,
    ) -> None:
        self.own_lease_expiry_s = lease_expiry_s
        self._replicas = replicas
        self._tombstones = tombstones
        self._peers = peers
        self._high_water = peers.high_water
        self._directory = directory
        self._timing = timing
        self._led_ticks: dict[int, int] = {}  # by group, when a survey last found a leader
        self._live_ticks: defaultdict[int, int] = defaultdict(int)  # by node, when any heard it
        self._decision_ticks: dict[tuple[int, RecoveryDecision], int] = {}  # when first seen

    @property
    def lease_expiry_s(self) -> float:
        """The longest time for which any node knows that a lease can outlive its head."""
        surveys = [peer.survey for peer in self._peers.by_node.values() if peer.survey]
        return max([self.own_lease_expiry_s, *(survey.lease_expiry_s for survey in surveys)])

    def update_survey(self) -> None:
        """Announce this node's survey if it has changed, and revoke the unneeded decisions."""
        peers, logs = self._peers, {}
        delay_ticks = self._timing.count_ticks(SURVEY_DELAY_S)
        for group, replica in self._replicas.items():
            if self._directory.find_leader(group, replica.term) is not None:
                self._led_ticks[group] = peers.tick_count
            elif peers.tick_count >= self._led_ticks.get(group, -delay_ticks) + delay_ticks:
                logs[group] = LogSummary(
                    replica.log.last, replica.log.membership, replica.is_blank, replica.is_suspended
                )
        live_nodes = frozenset(
            node
            for node, peer in peers.by_node.items()
            if peer.is_heard or peers.get_state_age_s(node) < SURVEY_DELAY_S
        )
        removals = {
            group: tombstone.vote_floor
            for group, tombstone in self._tombstones.items()
            if not self._directory.claims[group].term
        }
        peers.announce_survey(Survey(logs, live_nodes, self.own_lease_expiry_s, removals))
        for _, survey in self._list_surveys():
            self._live_ticks.update(dict.fromkeys(survey.live_nodes, peers.tick_count))
        self._review_decisions()

    def get_served_term(self, group: int) -> int:
        return self._high_water.marks.terms.get(group, 0)

    def get_decision(self, group: int) -> RecoveryDecision | None:
        """Return the operator's decision, unless `group` has served since."""
        decision = self._high_water.marks.recoveries.get(group)
        is_valid = decision and decision.served_term == self.get_served_term(group)
        return decision if is_valid else None

    def accept_loss(self, groups: Iterable[int], lost_nodes: Iterable[int]) -> None:
        """Let each of `groups` continue from its most advanced reachable log."""
        decisions, lost = {}, tuple(sorted(set(lost_nodes)))
        for group in groups:
            self._high_water.merge_terms({group: 1})  # the marks may be lost too
            previous, log = self._high_water.marks.recoveries.get(group), self.find_best_log(group)
            decisions[group] = RecoveryDecision(
                previous.serial + 1 if previous else 1,
                self.get_served_term(group),
                log.last if log else ORIGIN,
                lost,
                () if log and log.membership.nodes else self._choose_restart_nodes(group, lost),
            )
        self._peers.announce_recoveries(decisions)

    def get_empty_membership(self, group: int) -> Membership:
        """Return the nodes that form `group` if its log is empty."""
        decision = self.get_decision(group)
        if decision and decision.restart_nodes:
            return Membership(decision.restart_nodes)
        return self._directory.get_first_membership(group)

    def list_restarting_groups(self) -> list[int]:
        """Return the groups that an operator has let start empty on this node."""
        return [
            group
            for group in self._high_water.marks.recoveries
            if (decision := self.get_decision(group))
            and self._peers.identity.node in decision.restart_nodes
        ]

    def find_best_log(self, group: int) -> LogSummary | None:
        """Return the most advanced log that a reachable node has announced as leaderless."""
        logs = [survey.logs[group] for _, survey in self._list_surveys() if group in survey.logs]
        return max(logs, key=lambda log: log.last, default=None)

    def has_unknown_replicas(self, group: int) -> bool:
        """Return whether `group` must have a replica on a node that this one does not know.

        A tombstone beyond every reachable log shows a configuration that no such log names. Nodes
        with such tombstones are not in it; an older one may be on an old disk of a member.
        Releases up to 0.4.0 stored no list of the added nodes.
        """
        log = self.find_best_log(group)
        removal_count = sum(
            group in survey.removals and not (log and log.last >= survey.removals[group])
            for _, survey in self._list_surveys()
        )
        peers = self._peers
        known_nodes = {peers.identity.node, *peers.by_node, *peers.drains.revoked_nodes}
        candidate_count = len(known_nodes) - removal_count
        replica_count = len(self._directory.get_first_membership(group).nodes)
        return removal_count > 0 and candidate_count < replica_count

    def can_elect(self, group: int, membership: Membership) -> bool:
        """Return whether a quorum of `membership` is live, and not suspended after a pause."""
        suspended_nodes = {
            node
            for node, survey in self._list_surveys()
            if group in survey.logs and survey.logs[group].is_suspended
        }
        live_nodes = set(self._peers.list_live_voters(membership))
        return len(live_nodes - suspended_nodes) >= membership.quorum_size

    def find_blank_logs(self, group: int, membership: Membership) -> dict[int, LogSummary]:
        """Return the logs that a re-formation needs and that may have lost any entry, by node."""
        return {
            node: survey.logs[group]
            for node, survey in self._list_surveys()
            if node in membership.reformation_nodes
            and group in survey.logs
            and survey.logs[group].is_blank
        }

    def may_lack_entries(self, group: int, last: Position, membership: Membership) -> bool:
        """Return whether all nodes of `membership` cannot show that `last` covers every commit."""
        blank_count = len(self.find_blank_logs(group, membership))
        return membership.may_lack_entries(last.term, self.get_served_term(group), blank_count)

    def find_witness(self, node: int) -> int | None:
        """Return a reachable node, or this one, that hears `node`."""
        surveys = self._list_surveys()
        return next((other for other, survey in surveys if node in survey.live_nodes), None)

    def has_every_survey(self) -> bool:
        return all(peer.survey for peer in self._peers.by_node.values() if peer.is_reachable)

    def compute_lease_wait_s(
        self, group: int, decision: RecoveryDecision, membership: Membership
    ) -> float:
        """Return the time until no lease from a lost entry can be live.

        A lost node may have served behind a partition until the operator's decision, or until any
        node last heard it. One that has returned may have done so until its return. Any other
        node still has the entries that it acknowledged, unless its process has ended since.
        """
        peers = self._peers
        ticks = [self._decision_ticks.get((group, decision), peers.tick_count)]
        ages_s = []
        for node in {*decision.lost_nodes, *membership.reformation_nodes}:
            if peers.is_reachable(node) and node not in decision.lost_nodes:
                ages_s.append(peers.get_process_age_s(node))
            else:
                ages_s.append(peers.get_state_age_s(node))
            if not peers.is_reachable(node):
                ticks.append(self._live_ticks[node])
        ages_s.append((peers.tick_count - max(ticks)) * self._timing.heartbeat_s)
        return max(self.lease_expiry_s - min(ages_s), 0.0)

    def _choose_restart_nodes(self, group: int, lost_nodes: Iterable[int]) -> tuple[int, ...]:
        """Return the last known nodes of `group`. The first placement may have been retired."""
        claim = self._directory.claims[group]
        nodes = claim.membership.nodes
        is_first_placement_plausible = not any(map(self._peers.is_drained, nodes)) and bool(
            self.find_best_log(group) or set(nodes).intersection(lost_nodes)
        )
        if claim.term or is_first_placement_plausible:
            return nodes
        return tuple(self._directory.targets[group])

    def _review_decisions(self) -> None:
        """A term can outlast a partition, and its decision must not apply to the next partition."""
        peers = self._peers
        for group in self._high_water.marks.recoveries:
            if (decision := self.get_decision(group)) is None:
                continue
            self._decision_ticks.setdefault((group, decision), peers.tick_count)
            if group in self._directory.serving_nodes:
                revoked = decision._replace(serial=decision.serial + 1, served_term=_REVOKED_TERM)
                peers.announce_recoveries({group: revoked})

    def _list_surveys(self) -> Iterator[tuple[int, Survey]]:
        peers = self._peers
        if peers.survey:
            yield peers.identity.node, peers.survey
        for node, peer in peers.by_node.items():
            if peer.is_reachable and peer.survey:
                yield node, peer.survey
