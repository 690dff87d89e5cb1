"""An exhaustive search of the restart rule, over the real `Replica` and the real log replay.

    python -m tests.consensus.model_check [NAME ...]

A step is one of: a node campaigns, among its voters or to re-form; a leader proposes, or takes any
reconfiguration step; a node restarts from its disk, from an empty one or from any prefix of its
log; a candidate or leader exchanges messages with one other node until both are silent. There are
no timers and no failure detector, so every step is possible at any time. A message outside an
exchange is lost. Delay and reordering inside an exchange are left to the fuzz tests.
"""

import sys
from collections import deque
from functools import cache
from types import MethodType
from typing import NamedTuple

import msgspec

from cellvpp.consensus import reconfiguration
from cellvpp.consensus.membership import (
    Member,
    create_reformed_membership,
    create_unanimous_membership,
)
from cellvpp.consensus.outbox import Outbox
from cellvpp.consensus.replica import Replica
from cellvpp.consensus.storage import RecoveredState, StoredGroup
from checks.harness.consensus import ViolationError


class Bounds(NamedTuple):
    """The search starts from a formed group that node 0 leads, or from empty disks."""

    replica_count: int
    campaign_count: int
    restart_count: int
    damaged_count: int
    proposal_count: int = 0
    is_formed: bool = True
    defers_sync: bool = False  # a leader's or candidate's own fsync is a separate step
    moves_replica: bool = False  # the last replica moves to a spare node
    restarts_first: bool = False  # no campaign or reconfiguration precedes the last restart
    down_nodes: tuple[int, ...] = ()  # which any other leader may demote, though they still run
    max_log_length: int = 99  # no reconfiguration beyond it, since seal and unseal can alternate
    is_sealed: bool = False  # at the start, without `down_nodes`
    has_marker: bool = False  # a restart from an intact disk may keep its incarnation


CONFIGURATIONS = {
    "three-restarts": Bounds(3, 1, 3, 1),
    "three-campaigns": Bounds(3, 2, 2, 1),
    "three-all": Bounds(3, 2, 3, 1, proposal_count=1, restarts_first=True),
    "three-unsynced": Bounds(3, 1, 1, 1, proposal_count=1, defers_sync=True),
    "three-first-boot": Bounds(3, 2, 1, 1, is_formed=False),
    "three-moving": Bounds(3, 1, 1, 1, moves_replica=True),
    "three-sealing": Bounds(3, 2, 1, 1, down_nodes=(2,), max_log_length=4),
    "three-unsealing": Bounds(3, 2, 2, 1, down_nodes=(2,), max_log_length=6, is_sealed=True),
    "three-seal-cycle": Bounds(3, 1, 2, 1, down_nodes=(2,), max_log_length=8),
    "three-marker": Bounds(3, 2, 2, 1, has_marker=True),
    "three-marker-unsynced": Bounds(3, 2, 1, 0, 1, defers_sync=True, has_marker=True),
    "three-marker-sealing": Bounds(3, 1, 2, 1, down_nodes=(2,), max_log_length=6, has_marker=True),
    "three-moving-sealing": Bounds(
        3, 1, 1, 1, moves_replica=True, down_nodes=(3,), max_log_length=6
    ),
    "four-sealing": Bounds(4, 1, 2, 1, down_nodes=(3,), max_log_length=5),
    "four-unsealing": Bounds(4, 1, 2, 1, down_nodes=(3,), max_log_length=6, is_sealed=True),
    "four-campaigns": Bounds(4, 2, 1, 1, down_nodes=(3,), max_log_length=6, is_sealed=True),
    "five-spare-sealing": Bounds(5, 1, 1, 1, down_nodes=(4,), max_log_length=4),
    "five-spare-unsealing": Bounds(5, 1, 2, 2, down_nodes=(4,), max_log_length=6, is_sealed=True),
    "five-sealing": Bounds(5, 1, 1, 1, down_nodes=(3, 4), max_log_length=5),
    "five-unsealing": Bounds(5, 1, 2, 2, down_nodes=(3, 4), max_log_length=7, is_sealed=True),
    "five-one": Bounds(5, 1, 1, 1),
    "five-minority": Bounds(5, 1, 2, 2, restarts_first=True),
    "five-majority": Bounds(5, 1, 3, 2, restarts_first=True),
    "five-all": Bounds(5, 1, 5, 2, restarts_first=True),
}


class State(NamedTuple):
    processes: tuple[int, ...]  # indices into `Model.processes`
    committed_terms: tuple[int, ...]  # by log index
    elected_terms: frozenset[int]
    damaged_nodes: frozenset[int]
    campaign_count: int = 0
    restart_count: int = 0
    proposal_count: int = 0


class NullMachine(msgspec.Struct, frozen=True):
    def ignore_call(self, *arguments):
        pass

    apply = start_leading = stop_leading = ignore_call


class NullHighWater(msgspec.Struct, frozen=True):
    def return_zero(self, *arguments):
        return 0

    get_forced_term = read_term_floor = record_reformation = return_zero


class Process:
    def __init__(self, identity, disk, boot_id=0):
        self.identity = identity
        self.disk = disk
        disk.high_water_marks = None  # which only the host reads
        self.outbox = Outbox(identity, boot_id)
        stored = clone_value(disk.groups.get(0, StoredGroup()), {})
        self.replica = Replica(0, stored, NullMachine(), self.outbox, NullHighWater())

    def receive_message(self, sender, message):
        self.replica.handle_message(sender, message)

    def start_campaign(self, membership):
        self.replica.start_campaign(membership, is_pre_vote=False)

    def propose_command(self):
        self.replica.leader.append_entry(b"")

    def change_membership(self, membership):
        self.replica.leader.change_membership(membership)

    def contact_node(self, node):
        leader = self.replica.leader
        if leader and node in leader.followers:
            leader.followers[node].send_probe()
        self.replica.request_votes()

    def sync_disk(self):
        while batch := self.send_entries() or self.outbox.take_batch():
            for record in batch.records:
                self.disk.replay_record(record)
            self.outbox.confirm_batch(batch.id)
            for message in self.outbox.messages.pop(self.identity.node, ()):
                self.receive_message(self.identity.node, message)

    def send_entries(self):
        if self.outbox.unsent_groups and self.replica.leader:
            self.replica.leader.send_entries()
        self.outbox.unsent_groups.clear()

    def normalise_state(self):
        """Reset what cannot affect a vote or a commit, so that equivalent states compare equal."""
        replica = self.replica
        self.disk.groups.setdefault(0, StoredGroup()).log.commit_index = 0
        if replica.leader is None:
            replica.log.commit_index = replica.applied_index = 0
        for progress in replica.leader.followers.values() if replica.leader else ():
            progress._is_rewound = False
            if progress.match_index <= min(
                replica.log.commit_index, replica.leader._membership_index - 1
            ):
                progress.incarnation, progress.match_index = None, 0
        self.outbox.changed_groups.clear()
        self.outbox.supported_candidates.clear()
        self.outbox._batch_id = 0


def clone_value(value, copies):
    """A `deepcopy` that shares immutable values, and is ten times as fast."""
    kind = type(value)
    if kind in (list, set):
        return value.copy()
    if kind is MethodType:
        return MethodType(value.__func__, clone_value(value.__self__, copies))
    if isinstance(value, dict):
        return value | {key: clone_value(item, copies) for key, item in value.items()}
    if not hasattr(value, "__dict__"):
        return value
    if id(value) not in copies:
        copies[id(value)] = object.__new__(kind)
        copies[id(value)].__dict__ = clone_value(vars(value), copies)
    return copies[id(value)]


def freeze_value(value, visited):
    """Return a hashable image of everything reachable from `value`."""
    kind = type(value)
    if kind in (list, set):
        return tuple(value) if kind is list else frozenset(value)
    if isinstance(value, dict):
        return tuple([(key, freeze_value(item, visited)) for key, item in value.items()])
    if not hasattr(value, "__dict__"):
        return value
    if kind is MethodType or id(value) in visited:
        return None
    visited.add(id(value))
    return tuple([freeze_value(item, visited) for item in vars(value).values()])


class Model:
    """Each distinct process state is stored once, and each of its transitions is run once."""

    def __init__(self, bounds):
        self.bounds = bounds
        self.nodes = range(bounds.replica_count + bounds.moves_replica)
        self.target = [*range(bounds.replica_count - 1), self.nodes[-1]]
        self.processes = []
        self._indices = {}
        for name in ("call_process", "exchange_messages", "list_restarts", "list_changes"):
            setattr(self, name, cache(getattr(self, name)))

    def count_states(self):
        """Visit every reachable state. A violation raises with the shortest trace to it."""
        initial = self.create_initial_state()
        parents, queue = {initial: None}, deque([initial])
        while queue:
            state = queue.popleft()
            for step, changes, counted in self.list_steps(state):
                try:
                    successor = self.apply_changes(counted, changes)
                except ViolationError as error:
                    trace = [step]
                    while parents[state]:
                        state, step = parents[state]
                        trace.append(step)
                    raise ViolationError(f"{error} after {trace[::-1]}") from None
                if successor not in parents:
                    parents[successor] = state, step
                    queue.append(successor)
        return len(parents)

    def create_initial_state(self):
        processes = (self.add_process(Process(Member(n, 0), RecoveredState())) for n in self.nodes)
        state = State(tuple(processes), (), frozenset(), frozenset())
        if self.bounds.is_formed:
            founders = range(self.bounds.replica_count)
            membership = create_unanimous_membership(Member(node, 0) for node in founders)
            leader, _ = self.call_process(state.processes[0], "start_campaign", membership)
            for node in [*founders[1:]] * 4:
                leader, _ = self.call_process(leader, "sync_disk")
                leader, follower = self.exchange_messages(leader, state.processes[node])
                state = self.apply_changes(state, {0: leader, node: follower})
        return self.seal_group(state) if self.bounds.is_sealed else state

    def seal_group(self, state):
        while not self.processes[leader := state.processes[0]].replica.log.membership.is_sealed:
            step = self.list_changes(leader)[-1]
            leader, _ = self.call_process(leader, "change_membership", step)
            for node in sorted(set(self.nodes[1:]).difference(self.bounds.down_nodes)):
                leader, follower = self.exchange_messages(leader, state.processes[node])
                state = self.apply_changes(state, {0: leader, node: follower})
        return state

    def list_steps(self, state):
        """Yield each step, the processes that it changes, and `state` with the step counted."""
        for node, index in enumerate(state.processes):
            replica = self.processes[index].replica
            for call, counted in self.list_calls(state, index):
                yield (node, *call), {node: self.call_process(index, *call)[0]}, counted
            for other in self.nodes if replica.leader or replica.campaign else ():
                pair = index, state.processes[other]
                if other != node and (result := self.exchange_messages(*pair)) != pair:
                    yield (node, "contact_node", other), {node: result[0], other: result[1]}, state
            if state.restart_count < self.bounds.restart_count and self.may_restart(state, node):
                for disk, restarted in self.list_restarts(index):
                    damaged = state.damaged_nodes.union(() if disk == "intact" else [node])
                    if len(damaged) <= self.bounds.damaged_count:
                        count = state.restart_count + 1
                        counted = state._replace(restart_count=count, damaged_nodes=damaged)
                        yield (node, "restart", disk), {node: restarted}, counted

    def list_calls(self, state, index):
        process = self.processes[index]
        leader = process.replica.leader
        if process.outbox.records:
            yield ("sync_disk",), state
        is_serving = leader and leader.is_serving
        if is_serving and state.proposal_count < self.bounds.proposal_count:
            yield ("propose_command",), state._replace(proposal_count=state.proposal_count + 1)
        if self.bounds.restarts_first and state.restart_count < self.bounds.restart_count:
            return
        if state.campaign_count < self.bounds.campaign_count:
            counted = state._replace(campaign_count=state.campaign_count + 1)
            membership = process.replica.log.membership
            previous = membership.prepare_reformation(process.identity.node)
            nodes = previous.reformation_nodes or range(self.bounds.replica_count)
            members = [self.processes[state.processes[node]].identity for node in nodes]
            for electorate in (membership, self.create_electorate(previous, members)):
                if process.identity in electorate.voters:
                    yield ("start_campaign", electorate), counted
        if is_serving:
            for membership in self.list_changes(index):
                yield ("change_membership", membership), state

    def list_changes(self, index):
        process = self.processes[index]
        leader, membership = process.replica.leader, process.replica.log.membership
        is_log_full = process.replica.log.last_index >= self.bounds.max_log_length
        if is_log_full or not leader.is_membership_committed:
            return []
        node, followers = process.identity.node, leader.list_current_followers()
        down_nodes = [other for other in self.bounds.down_nodes if other != node]
        arguments = membership, self.target, node, followers, self.nodes, down_nodes
        return list(reconfiguration.list_steps(*arguments))

    def may_restart(self, state, node):
        """The followers that stay are symmetric, so their first restarts go in index order."""
        if node < 2 or node >= self.bounds.replica_count - self.bounds.moves_replica:
            return True
        return self.processes[state.processes[node - 1]].identity.incarnation > 0

    def create_electorate(self, membership, members):
        return create_reformed_membership(membership, members)

    def create_identity(self, previous):
        return Member(previous.node, previous.incarnation + 1)

    def create_boot_id(self, previous):
        return previous.outbox.boot_id + 1

    def list_restarts(self, index):
        process = self.processes[index]
        disks = {"intact": process.disk}
        entries = process.disk.groups.get(0, StoredGroup()).log.entries
        for count in range(len(entries) + 1):
            stored = StoredGroup(entries[count - 1].term if count else 0)
            stored.log.merge_entries(0, 0, entries[:count], 0)
            disks[f"{count} entries"] = disk = RecoveredState()
            disk.groups[0] = stored
        identity, boot_id = self.create_identity(process.identity), self.create_boot_id(process)
        restarts = [(name, Process(identity, disk, boot_id)) for name, disk in disks.items()]
        if self.bounds.has_marker:
            restarts.append(("intact", Process(process.identity, process.disk, boot_id)))
        return [(name, self.add_process(restarted)) for name, restarted in restarts]

    def add_process(self, process):
        index = self._indices.setdefault(freeze_value(process, set()), len(self.processes))
        if index == len(self.processes):
            self.processes.append(process)
        return index

    def call_process(self, index, method, *arguments):
        process = clone_value(self.processes[index], {})
        getattr(process, method)(*arguments)
        if not self.bounds.defers_sync:
            process.sync_disk()
        process.send_entries()
        process.normalise_state()
        messages = process.outbox.take_messages()
        return self.add_process(process), messages

    def exchange_messages(self, caller, callee):
        source, target = (self.processes[index].identity.node for index in (caller, callee))
        caller, sent = self.call_process(caller, "contact_node", target)
        requests = deque(sent[target])
        while requests:
            callee, sent = self.call_process(callee, "receive_message", source, requests.popleft())
            callee, released = self.call_process(callee, "sync_disk")
            for reply in sent[source] + released[source]:
                caller, sent = self.call_process(caller, "receive_message", target, reply)
                requests += sent[target]
        return caller, callee

    def apply_changes(self, state, changes):
        """Return `state` with `changes`, after checking election safety and every commit."""
        processes, committed, elected = list(state.processes), *state[1:3]
        for node, index in changes.items():
            before, after = self.processes[processes[node]].replica, self.processes[index].replica
            processes[node] = index
            terms = tuple([entry.term for entry in after.log.entries])
            if after.leader and not before.leader:
                if after.term in elected:
                    raise ViolationError(f"term {after.term} has two leaders")
                if (
                    committed
                    and after.term > committed[-1]
                    and terms[: len(committed)] != committed
                ):
                    raise ViolationError(f"the leader of term {after.term} lacks a committed entry")
                elected |= {after.term}
            shorter, committed = sorted([committed, terms[: after.log.commit_index]], key=len)
            if committed[: len(shorter)] != shorter:
                raise ViolationError("two entries are committed at one index")
        return State(tuple(processes), committed, elected, *state[3:])


if __name__ == "__main__":
    for name in sys.argv[1:] or CONFIGURATIONS:
        print(f"{name}: {Model(CONFIGURATIONS[name]).count_states():,} states, no violation")
