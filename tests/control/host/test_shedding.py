import pytest

from cellvpp.control.host.shedding import LoadShedder, Priority


def apply_load(shedder, seconds, busy_fraction, priority=Priority.RENEWAL):
    for second in seconds:
        shedder.record_step(second, second + 1, priority)
        shedder.record_step(second + busy_fraction, second + 1, None)


def test_late_renewals_shed_everything_else_first_and_all_is_restored_within_20_s():
    shedder = LoadShedder(0.0)
    apply_load(shedder, range(5), 0.95)
    assert set(filter(shedder.is_shed, Priority)) == set(Priority) - {Priority.RENEWAL}
    apply_load(shedder, range(5, 100), 0.95)
    assert all(map(shedder.is_shed, Priority))
    apply_load(shedder, range(100, 120), 0.3)
    assert shedder.shed_count == 0
    assert shedder.has_spare_capacity


@pytest.mark.parametrize("priority", Priority)
def test_backlog_sheds_no_higher_priority(priority):
    shedder = LoadShedder(0.0)
    apply_load(shedder, range(60), 0.95, priority)
    assert min(filter(shedder.is_shed, Priority)) == priority


def test_busy_process_sheds_nothing_and_has_no_spare_capacity():
    shedder = LoadShedder(0.0)
    apply_load(shedder, range(60), 0.7)
    assert shedder.shed_count == 0
    assert not shedder.has_spare_capacity


def test_process_that_is_always_busy_also_restores_everything():
    shedder = LoadShedder(0.0)
    apply_load(shedder, range(20), 0.95)
    apply_load(shedder, range(20, 53), 0.7)
    assert shedder.shed_count == 0


def test_stall_is_remembered_for_at_most_two_windows():
    shedder = LoadShedder(0.0)
    apply_load(shedder, range(1, 6), 0.0)
    assert shedder.longest_stall_s == 1
    apply_load(shedder, range(6, 10), 0.0)
    assert shedder.longest_stall_s == 0


@pytest.mark.parametrize(
    ("priority", "expected_count"), [(Priority.REPLANNING, 4), (Priority.HISTORY_AND_VIEWS, 1)]
)
def test_backlog_of_plans_keeps_renewal_shed_and_one_of_reads_does_not(priority, expected_count):
    shedder = LoadShedder(0.0)
    apply_load(shedder, range(20), 0.95)
    apply_load(shedder, range(20, 60), 0.95, priority)
    assert shedder.shed_count == expected_count


@pytest.mark.parametrize(
    ("stall_s", "idle_s", "expected_s"), [(0.4, 4, 0.4), (0.4, 20, 0.2), (0.4, 40, 0), (3, 20, 0)]
)
def test_long_step_counts_until_it_would_recur_but_a_pause_does_not(stall_s, idle_s, expected_s):
    shedder = LoadShedder(0.0)
    shedder.record_step(stall_s, 4, None)
    for now_s in range(4, idle_s + 1, 4):
        shedder.record_step(now_s, now_s + 4, None)
    assert shedder.longest_stall_s == pytest.approx(expected_s)
