"""Open bugs of many limits. The tests count work, because virtual time does not show it."""

from unittest.mock import patch

from cellvpp.control.cell import limit_enforcement
from cellvpp.control.limits import transition
from cellvpp.control.limits.transition import LimitTransition
from tests.control.limits.test_enforcement import set_limit
from tests.control.model_change.support import (
    compile_change,
    get_model,
    start_change,
    start_cluster,
)
from tests.known_issues import mark_known_issue

LIMIT_COUNT = 16


@mark_known_issue("limits-stall-model-change: one step scans all homes once for each limit")
def test_step_of_a_model_change_does_not_scan_all_homes_for_every_limit():
    cluster = start_cluster(is_watched=False)
    for number in range(LIMIT_COUNT):
        set_limit(cluster, f"limit-{number}", cells=(number % 6,), import_limit_mw=1)
    cap_entering_homes, scan_counts = LimitTransition.cap_entering_homes, []

    def count_scans(*arguments):
        with patch.object(
            transition, "list_covered_ids", wraps=transition.list_covered_ids
        ) as scan_homes:
            result = cap_entering_homes(*arguments)
        scan_counts.append(scan_homes.call_count)
        return result

    with patch.object(LimitTransition, "cap_entering_homes", count_scans):
        start_change(cluster, compile_change(cluster, added_homes=1))
        cluster.wait_until(lambda: get_model(cluster).change.stage == "active")

    assert max(scan_counts) < LIMIT_COUNT / 2


def count_divided_homes(cluster):
    """Return the number of homes in all divisions of a limit during two rounds."""
    with patch.object(
        limit_enforcement, "fill_equally", wraps=limit_enforcement.fill_equally
    ) as fill_equally:
        cluster.run_for(2 * cluster.settings.timing.renewal_s)
    return sum(len(call.args[0]) for call in fill_equally.call_args_list)


@mark_known_issue("many-limits-lapse-leases: each round divides every limit between all its homes")
def test_limits_that_do_not_bind_add_little_work_to_a_round():
    cluster, home_counts = start_cluster(is_watched=False), []
    for numbers in range(1), range(1, LIMIT_COUNT):
        for number in numbers:
            set_limit(cluster, f"limit-{number}", feeders=(0, 1), export_limit_mw=100 + number)
        cluster.run_for(8)
        home_counts.append(count_divided_homes(cluster))

    assert home_counts[1] <= LIMIT_COUNT / 4 * home_counts[0]
