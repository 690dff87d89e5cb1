import itertools
from collections import Counter
from random import Random

import numpy as np
import pytest
from scipy.sparse.csgraph import shortest_path

from cellvpp.consensus.messages import LinkReport
from cellvpp.control.host.paths import find_path


@pytest.mark.parametrize("seed", range(20))
def test_path_is_the_shortest_over_links_that_neither_end_reports(seed):
    random, nodes = Random(seed), range(8)
    is_silent = np.array([[random.random() < 0.4 for _ in nodes] for _ in nodes])
    reports = {node: LinkReport(frozenset(is_silent[node].nonzero()[0].tolist())) for node in nodes}
    is_working = ~(is_silent | is_silent.T)
    hop_counts = shortest_path(is_working, unweighted=True)
    for destination in nodes[1:]:
        path = find_path(0, destination, nodes[1:], reports, {})
        assert (len(path) - 1 if path else np.inf) == hop_counts[0, destination]
        assert all(is_working[link] for link in itertools.pairwise(path or ()))


def test_bypassed_link_is_used_only_if_no_other_path_works():
    reports = {0: LinkReport(bypassed_nodes=frozenset({1}))}
    assert find_path(0, 1, [1, 2], reports, {}) == (0, 2, 1)
    reports[2] = LinkReport(silent_nodes=frozenset({0}))
    assert find_path(0, 1, [1, 2], reports, {}) == (0, 1)
    assert find_path(0, 2, [1, 2], reports, {}) == (0, 1, 2)


def test_paths_between_two_sites_spread_over_the_third_and_others_stay_in_their_site():
    sites = {node: f"site-{node // 3}" for node in range(9)}

    def find_relay(source, destination):
        reports = {source: LinkReport(frozenset({destination}))}
        return find_path(source, destination, sorted(sites.keys() - {source}), reports, sites)[1]

    pairs = itertools.product(range(3), range(3, 6))
    assert Counter(itertools.starmap(find_relay, pairs)) == {6: 3, 7: 3, 8: 3}
    assert find_relay(3, 5) == 4
