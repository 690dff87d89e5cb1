"""Failover time if voters campaign after a random delay, or all at once, instead of by rank.

python -m benchmarks.alternatives.election_order
"""

from random import Random
from unittest import mock

from benchmarks.replication import report_failover
from cellvpp.consensus.elections import Elections

get_rank = Elections._get_rank


def draw_random_rank(elections, group):
    """Return 0 to 300 ms, which is constant for one process, group and term."""
    seed = hash((elections._peers.identity, group, elections._replicas[group].term))
    return Random(seed).uniform(-0.5, 3)


def report_policy(name, choose_rank):
    def get_failover_rank(elections, group, electorate):
        if electorate.is_unanimous:
            return get_rank(elections, group, electorate)
        return choose_rank(elections, group)

    print(name)
    with mock.patch.object(Elections, "_get_rank", get_failover_rank):
        report_failover(3, 0.0004, closes_connections=False)
        report_failover(5, 0.02, closes_connections=False)


if __name__ == "__main__":
    report_policy("random delay", draw_random_rank)
    report_policy("all at once", lambda elections, group: 0)
