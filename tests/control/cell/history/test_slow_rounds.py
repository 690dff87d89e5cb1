from cellvpp.protocol.history import MAX_SAMPLE_INTERVAL_S
from tests.control.cluster.test_overload import shed_all_work
from tests.control.support import start_cluster


def test_rounds_that_are_16_seconds_apart_leave_no_gap_in_history(monkeypatch):
    monkeypatch.setattr("cellvpp.control.cell.polling._SHED_PERIOD_FACTORS", (4.0, 4.0))
    cluster, samples = start_cluster(), []
    shed_all_work(cluster, monkeypatch)
    cluster.run_for(40)
    cluster.environment.step_observers.append(
        lambda _, output: samples.extend(getattr(output, "history", ()))
    )
    cluster.run_for(70)
    assert samples
    assert all(each.time_s - each.since_s <= MAX_SAMPLE_INTERVAL_S for each in samples)
