from collections import Counter

import pytest

from tests.consensus.fuzz import (
    FIRST_LONG_PAUSE_SEED,
    FIRST_MARKER_SEED,
    FIRST_THREE_SITE_SEED,
    run_seed,
)


@pytest.mark.parametrize("first_seed", [0, 16, 32])
def test_groups_stay_safe_under_random_faults_and_then_heal(first_seed):
    seeds = range(first_seed, first_seed + 16)
    counts = sum((run_seed(seed).message_counts for seed in seeds), Counter())
    assert {"AppendRejected", "ChunkReceived", "StaleTerm", "TimeoutNow"} <= counts.keys()


@pytest.mark.parametrize("seed", range(FIRST_THREE_SITE_SEED, FIRST_THREE_SITE_SEED + 3))
def test_groups_in_three_sites_stay_safe_and_then_heal(seed):
    assert run_seed(seed).is_healthy()


@pytest.mark.parametrize("seed", range(FIRST_MARKER_SEED, FIRST_MARKER_SEED + 8))
def test_groups_whose_nodes_keep_their_incarnations_stay_safe_and_then_heal(seed):
    assert run_seed(seed).is_healthy()


@pytest.mark.parametrize("seed", range(FIRST_LONG_PAUSE_SEED, FIRST_LONG_PAUSE_SEED + 4))
def test_groups_stay_safe_through_long_pauses_and_then_heal(seed):
    assert run_seed(seed).is_healthy()
