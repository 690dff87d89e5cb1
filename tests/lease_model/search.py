"""Breadth-first search of a tier's reachable states."""

from collections import deque
from typing import NamedTuple


class SearchResult(NamedTuple):
    state_count: int
    counterexample: list | None  # a shortest list of actions that reaches an unsafe state


def search_states(tier):
    initial = tier.create_initial_state()
    predecessors = {initial: None}
    queue = deque([initial])
    while queue:
        state = queue.popleft()
        for action, successor in tier.list_transitions(state):
            if successor in predecessors:
                continue
            predecessors[successor] = (state, action)
            if not tier.is_safe(successor):
                return SearchResult(len(predecessors), trace_actions(predecessors, successor))
            queue.append(successor)
    return SearchResult(len(predecessors), None)


def trace_actions(predecessors, state):
    actions = []
    while predecessors[state]:
        state, action = predecessors[state]
        actions.append(action)
    return actions[::-1]
