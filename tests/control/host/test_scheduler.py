import pytest

from cellvpp.control.host.scheduler import Scheduler, Stage
from cellvpp.control.host.shedding import Priority


def create_scheduler():
    """Return a scheduler with a task, which has seen dispatches at 0 s and 4 s."""
    scheduler = Scheduler(0.0)
    scheduler.start_task(1, iter([None]))
    for scheduler.now_s in (0.0, 4.0):
        scheduler.pause_tasks()
    return scheduler


@pytest.mark.parametrize(
    ("now_s", "is_ready"), [(4.1, False), (4.2, True), (7.9, True), (7.99, False), (8.05, True)]
)
def test_tasks_pause_after_a_dispatch_and_around_the_next_expected_one(now_s, is_ready):
    scheduler = create_scheduler()
    scheduler.now_s = now_s
    assert scheduler.has_ready_task == is_ready
    assert is_ready or now_s < scheduler.wake_at_s < now_s + 0.1


def test_urgent_task_runs_during_a_pause():
    scheduler = create_scheduler()
    scheduler.urgent_groups.add(2)
    scheduler.start_task(2, iter([None]))
    assert scheduler.has_ready_task


def test_urgent_task_runs_first_for_half_a_second():
    scheduler, groups = Scheduler(0.0), []
    for group in (1, 2):
        scheduler.start_task(group, map(groups.append, [group] * 4))
    scheduler.urgent_groups.add(2)
    for scheduler.now_s in (0.0, 0.4, 0.6, 0.7):
        scheduler.run_slice()
    assert groups == [2, 2, 1, 2]


def test_reads_alternate_with_a_plan_while_there_is_spare_capacity():
    scheduler, slices = Scheduler(0.0), []
    scheduler.start_task(1, map(slices.append, ["plan"] * 3), Priority.REPLANNING)
    scheduler.start_task(
        None, map(slices.append, ["read"]), Priority.HISTORY_AND_VIEWS, Stage.INPUT
    )
    scheduler.finish_tasks()
    assert slices == ["read", "plan", "plan", "plan"]


def test_tasks_run_in_the_order_of_their_priorities():
    scheduler, slices = Scheduler(0.0), []
    for priority in reversed(Priority):
        scheduler.start_task(1, map(slices.append, [priority]), priority)
    scheduler.finish_tasks()
    assert slices == sorted(Priority)


def test_lowest_priority_gets_one_slice_in_8_beside_endless_renewals():
    scheduler, slices = Scheduler(0.0), []
    for priority in (Priority.RENEWAL, Priority.HISTORY_AND_VIEWS):
        scheduler.start_task(1, map(slices.append, [priority] * 1000), priority)
    for _ in range(160):
        scheduler.run_slice()
    assert slices.count(Priority.HISTORY_AND_VIEWS) == 20


def test_cancelled_group_loses_only_its_own_timers_and_tasks():
    scheduler, fired = create_scheduler(), []
    for group in (1, 2):
        scheduler.call_at(5.0, group, lambda group=group: fired.append(group))
    scheduler.cancel_group(1)
    scheduler.now_s = 5.0
    scheduler.fire_timers()
    assert fired == [2]
    assert not scheduler.has_ready_task


@pytest.mark.parametrize(("delay_s", "expected"), [(0, [1, 2, 1, 2]), (3, [1, 1, 2, 2])])
def test_busy_process_finishes_one_task_before_the_next_of_its_priority(delay_s, expected):
    scheduler, groups = Scheduler(0.0), []
    scheduler.load.record_step(delay_s, delay_s, None)
    for group in (1, 2):
        scheduler.start_task(group, map(groups.append, [group] * 2))
    scheduler.finish_tasks()
    assert groups == expected


@pytest.mark.parametrize(("now_s", "expected_s"), [(4.1, 4.15), (5.0, 5.0), (7.99, 8.03)])
def test_callback_waits_only_for_the_present_pause(now_s, expected_s):
    scheduler = create_scheduler()
    scheduler.finish_tasks()
    scheduler.now_s = now_s
    scheduler.call_after_pause(1, lambda: None)
    assert scheduler.wake_at_s == pytest.approx(expected_s)


def create_busy_scheduler():
    scheduler = Scheduler(0.0)
    scheduler.load.record_step(3.0, 3.0, None)
    return scheduler


def test_busy_node_runs_the_round_of_the_earliest_expiry_first_and_after_its_input():
    scheduler, slices = create_busy_scheduler(), []
    for scheduler.now_s, group, expiry_s in [(1.0, 2, 25.0), (3.0, 4, 21.0)]:
        scheduler.record_round(group, expiry_s)
    for stage in (Stage.PENDING, Stage.INPUT):
        for group in (2, 4):
            scheduler.start_task(group, map(slices.append, [(group, stage)]), stage=stage)
    scheduler.finish_tasks()
    assert slices == [(4, Stage.INPUT), (4, Stage.PENDING), (2, Stage.INPUT), (2, Stage.PENDING)]


@pytest.mark.parametrize(("starting_groups", "expected"), [(set(), [2, 4]), ({4}, [4, 2])])
def test_only_a_new_head_interrupts_a_running_round(starting_groups, expected):
    scheduler, groups = create_busy_scheduler(), []
    scheduler.record_round(2, 21.0)
    scheduler.starting_groups = starting_groups
    scheduler.start_task(4, map(groups.append, [4]), stage=Stage.PENDING)
    scheduler.start_task(2, map(groups.append, [2]))
    scheduler.finish_tasks()
    assert groups == expected


def test_slice_for_lower_priorities_starts_no_waiting_round():
    scheduler, groups = create_busy_scheduler(), []
    scheduler.start_task(4, map(groups.append, [4]), stage=Stage.PENDING)
    scheduler.start_task(2, map(groups.append, [2] * 40))
    scheduler.finish_tasks()
    assert groups == [2] * 40 + [4]


@pytest.mark.parametrize(("now_s", "is_at_risk"), [(9.0, False), (10.0, True), (24.0, False)])
def test_old_lease_suspends_pauses_and_lower_priorities(now_s, is_at_risk):
    scheduler, slices = create_busy_scheduler(), []
    scheduler.record_round(2, 23.0)
    scheduler.now_s = now_s
    scheduler.start_task(2, map(slices.append, ["renewal"] * 20))
    scheduler.start_task(4, map(slices.append, ["plan"]), Priority.REPLANNING)
    scheduler.pause_tasks()
    assert scheduler.is_paused != is_at_risk
    scheduler.finish_tasks()
    assert (slices[-1] == "plan") == is_at_risk


def test_queued_frame_outlives_the_head_of_its_group():
    scheduler = Scheduler(0.0)
    scheduler.start_task(2, iter([None]), stage=Stage.INPUT)
    scheduler.cancel_group(2)
    assert scheduler.has_ready_task


@pytest.mark.parametrize(
    ("start_s", "version", "expected"), [(9.0, 2, [4, 2]), (13.0, 2, [2, 4]), (9.0, 1, [2, 4])]
)
def test_new_head_is_not_ranked_by_a_round_that_may_be_undelivered(start_s, version, expected):
    scheduler, groups = create_busy_scheduler(), []
    for scheduler.now_s, group in [(3.0, 4), (4.0, 2), (8.0, 4)]:
        scheduler.record_round(group, scheduler.now_s + 20, model_version=1)
    scheduler.now_s = start_s
    for group in (2, 4):
        scheduler.discount_recent_round(group, delivery_timeout_s=4.0, version=version)
        scheduler.start_task(group, map(groups.append, [group]), stage=Stage.PENDING)
    scheduler.finish_tasks()
    assert groups == expected
