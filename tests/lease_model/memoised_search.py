"""The search of `search.py` for a large `Tier`, with states as integers and memoised transitions.

A state has three parts, and each kind of transition is memoised on the parts that it reads:

- a reboot or a release reads and writes the ledger and the network (messages and holders);
- a tick ages those two independently of the parent (image, grants and honoured grants);
- a failover replaces the ledger and the parent, from the parent alone;
- a round replaces both from both, and appends a message to the network.

Ids are exact, not hashes, so the search reaches the same states. It keeps no predecessors, and
misses any transition that a subclass adds to `list_transitions`.
"""

from array import array
from collections import deque
from functools import cache
from itertools import takewhile

from tests.lease_model.tier import State

ID_BITS = 28
ID_MASK = (1 << ID_BITS) - 1


class Interner:
    def __init__(self):
        self.values, self._ids = [], {}

    def intern_value(self, value):
        value_id = self._ids.setdefault(value, len(self.values))
        if value_id == len(self.values):
            assert value_id <= ID_MASK
            self.values.append(value)
        return value_id


class MemoisedTier:
    """A state is (parent id, local id), where a local id packs a ledger id and a network id."""

    def __init__(self, tier):
        self.tier = tier
        self.ledgers, self.networks, self.parents, self.messages = (Interner() for _ in range(4))
        for name in (
            *("list_local_successors", "age_parent", "fail_over", "list_rounds"),
            *("append_message", "has_room", "is_safe"),
        ):
            setattr(self, name, cache(getattr(self, name)))

    def encode_local(self, state):
        network_id = self.networks.intern_value((state.messages, state.holders))
        return self.ledgers.intern_value(state.ledger) << ID_BITS | network_id

    def encode_parent(self, state):
        return self.parents.intern_value((state.image, state.grants, state.honoured))

    def decode_state(self, parent_id, local_id):
        """Id 0 is the initial state's part. It stands in for a part that is not read."""
        image, grants, honoured = self.parents.values[parent_id]
        messages, holders = self.networks.values[local_id & ID_MASK]
        ledger = self.ledgers.values[local_id >> ID_BITS]
        return State(ledger, image, messages, holders, grants, honoured)

    def list_successors(self, parent_id, local_id):
        aged_id, *local_ids = self.list_local_successors(local_id)
        successors = [(self.age_parent(parent_id), aged_id)]
        successors += [(parent_id, each) for each in local_ids]
        network_id = local_id & ID_MASK
        new_parent_id, ledger_bits = self.fail_over(parent_id)
        successors.append((new_parent_id, ledger_bits | network_id))
        if self.has_room(network_id):
            successors += [
                (new_parent_id, ledger_bits | self.append_message(network_id, message_id))
                for new_parent_id, ledger_bits, message_id in self.list_rounds(
                    parent_id, local_id & ~ID_MASK
                )
            ]
        return successors

    def list_local_successors(self, local_id):
        """Return the local id after a tick, followed by those after each reboot and release."""
        transitions = takewhile(
            lambda transition: transition[0][0] != "round",
            self.tier.list_transitions(self.decode_state(0, local_id)),
        )
        states = (state for action, state in transitions if action[0] != "failover")
        return array("q", map(self.encode_local, states))

    def age_parent(self, parent_id):
        return self.encode_parent(self.tier.advance_time(self.decode_state(parent_id, 0)))

    def fail_over(self, parent_id):
        state = self.tier.fail_over(self.decode_state(parent_id, 0))
        return self.encode_parent(state), self.ledgers.intern_value(state.ledger) << ID_BITS

    def list_rounds(self, parent_id, ledger_bits):
        return tuple(
            {
                (
                    self.encode_parent(state),
                    self.ledgers.intern_value(state.ledger) << ID_BITS,
                    self.messages.intern_value(state.messages[-1]),
                )
                for _, state in self.tier.list_rounds(self.decode_state(parent_id, ledger_bits))
            }
        )

    def append_message(self, network_id, message_id):
        messages, holders = self.networks.values[network_id]
        return self.networks.intern_value(((*messages, self.messages.values[message_id]), holders))

    def has_room(self, network_id):
        return len(self.networks.values[network_id][0]) < self.tier.configuration.max_round_count

    def is_safe(self, parent_id, network_id):
        return self.tier.is_safe(self.decode_state(parent_id, network_id))


def count_safe_states(tier):
    """Return the number of reachable states, or None if one of them is unsafe."""
    memoised = MemoisedTier(tier)
    initial = tier.create_initial_state()
    queue = deque([(memoised.encode_parent(initial), memoised.encode_local(initial))])
    local_ids = {0: {0}}  # of the reached states, by parent id
    while queue:
        parent_id, local_id = queue.popleft()
        if not memoised.is_safe(parent_id, local_id & ID_MASK):
            return None
        for successor in memoised.list_successors(parent_id, local_id):
            reached = local_ids.get(successor[0]) or local_ids.setdefault(successor[0], set())
            if successor[1] not in reached:
                reached.add(successor[1])
                queue.append(successor)
    return sum(map(len, local_ids.values()))
