import numpy as np
import pytest

from cellvpp.control.feeder.grant_loop import GrantLoop
from cellvpp.control.feeder.planner import GrantPlanner
from tests.control.support import start_cluster


@pytest.mark.parametrize("has_released", [False, True])
def test_planner_receives_the_cells_that_still_hold_an_older_grant(has_released, monkeypatch):
    cluster, handle_request, flags = start_cluster(), GrantLoop.handle_request, set()

    def override_release(loop, summary, request):
        mask = np.full_like(request.has_released, has_released)
        handle_request(loop, summary, request._replace(has_released=mask))

    def record_flags(planner, rating_factor, is_releasing, now_s):
        flags.update(is_releasing.tolist())
        yield

    monkeypatch.setattr(GrantLoop, "handle_request", override_release)
    monkeypatch.setattr(GrantPlanner, "optimise", record_flags)

    cluster.run_for(4)

    assert flags == {not has_released}
