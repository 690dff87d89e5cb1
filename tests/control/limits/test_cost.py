"""The cost of many limits. The tests count work, because virtual time does not show it."""

from unittest.mock import patch

import numpy as np

from cellvpp.control.cell import limit_enforcement
from cellvpp.control.limits.transition import LimitTransition
from cellvpp.grid.ids import IdList
from cellvpp.protocol.limits import MAX_LIMIT_COUNT
from tests.control.limits.test_enforcement import set_limit
from tests.control.model_change.support import (
    compile_change,
    get_model,
    start_change,
    start_cluster,
)

LIMIT_COUNT = 16


def record_steps(cluster, counts, count_work):
    """Change the model, and append the growth of `count_work()` in each step of the transition."""
    cap_entering_homes = LimitTransition.cap_entering_homes

    def count_steps(*arguments):
        steps = cap_entering_homes(*arguments)
        while True:
            before = count_work()
            try:
                next(steps)
            except StopIteration as stop:
                return stop.value
            finally:
                counts.append(count_work() - before)
            yield

    with patch.object(LimitTransition, "cap_entering_homes", count_steps):
        start_change(cluster, compile_change(cluster, added_homes=1))
        cluster.wait_until(lambda: get_model(cluster).change.stage == "active")


def test_step_of_a_model_change_does_not_scan_all_homes_for_every_limit():
    cluster, sizes, counts = start_cluster(is_watched=False), [], []
    for number in range(LIMIT_COUNT):
        set_limit(cluster, f"limit-{number}", cells=(number % 6,), import_limit_mw=1)
    find_positions = IdList.find_positions

    def count_ids(id_list, ids):
        sizes.append(np.size(ids))
        return find_positions(id_list, ids)

    with patch.object(IdList, "find_positions", count_ids):
        record_steps(cluster, counts, lambda: sum(sizes))

    assert 0 < max(counts) <= 20 * LIMIT_COUNT


def test_model_change_locates_the_most_limits_in_several_steps():
    cluster, counts = start_cluster(is_watched=False), []
    for number in range(MAX_LIMIT_COUNT):
        set_limit(cluster, f"limit-{number}", cells=(number % 6,), import_limit_mw=1)
    locate_limit = LimitTransition._locate_limit

    with patch.object(
        LimitTransition, "_locate_limit", autospec=True, side_effect=locate_limit
    ) as counted:
        record_steps(cluster, counts, lambda: counted.call_count)

    assert sum(counts) >= MAX_LIMIT_COUNT
    assert max(counts) <= 10


def count_divided_homes(cluster):
    """Return the number of homes in all divisions of a limit during two rounds."""
    with patch.object(
        limit_enforcement, "fill_equally", wraps=limit_enforcement.fill_equally
    ) as fill_equally:
        cluster.run_for(2 * cluster.settings.timing.renewal_s)
    return sum(len(call.args[0]) for call in fill_equally.call_args_list)


def test_limits_that_do_not_bind_add_little_work_to_a_round():
    cluster, home_counts = start_cluster(is_watched=False), []
    for numbers in range(1), range(1, LIMIT_COUNT):
        for number in numbers:
            set_limit(cluster, f"limit-{number}", feeders=(0, 1), export_limit_mw=100 + number)
        cluster.run_for(8)
        home_counts.append(count_divided_homes(cluster))

    assert 0 < home_counts[1] <= LIMIT_COUNT / 4 * home_counts[0]
