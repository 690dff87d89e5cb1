import pytest

from checks.importers.trial import run_trial


@pytest.mark.parametrize(("file_format", "seed_count"), [("opendss", 20), ("pandapower", 6)])
def test_random_files_are_refused_or_safe(file_format, seed_count):
    outcomes = [run_trial(file_format, seed) for seed in range(seed_count)]

    assert [outcome for outcome in outcomes if outcome.is_unsafe] == []
    assert sum(outcome.has_capacity for outcome in outcomes) >= seed_count / 4


@pytest.mark.parametrize("seed", [3744, 3928, 3972, 4746])
def test_limits_keep_the_rating_of_a_branch_at_its_load_bound(seed):
    outcome = run_trial("opendss", seed)
    assert not outcome.is_unsafe, outcome
