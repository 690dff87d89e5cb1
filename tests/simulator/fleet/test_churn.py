from cellvpp.audit.deadlines import find_missed_deadlines
from cellvpp.audit.records import Lapses, ModelSwitch
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_settings import FIELD_MODELS, FieldSettings
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.run import run_virtual


def play_with_frequent_outages(monkeypatch, **keys):
    model = FIELD_MODELS["realistic"]._replace(mean_offline_s=15, offline_fraction=0.3)
    monkeypatch.setitem(FIELD_MODELS, "realistic", model)
    return run_virtual(Scenario(field=FieldSettings("realistic"), **keys), None, lambda _: None)


def test_lapse_of_a_returning_home_stays_forced_through_a_model_change(monkeypatch):
    events = (ApplyModelEvent(at_s=40, added_homes=1),)
    records = play_with_frequent_outages(
        monkeypatch, grid=GridSpec(homes=3000), events=events, duration_s=80
    )
    assert records.list_field_records(ModelSwitch)
    lapses = records.list_field_records(Lapses)
    assert sum(record.forced_count for record in lapses) > 100
    assert sum(record.unforced_count for record in lapses) == 0


def test_cell_whose_only_home_is_offline_misses_no_deadline(monkeypatch):
    grid = GridSpec(homes=20, cells=20, feeders=1)
    records = play_with_frequent_outages(monkeypatch, grid=grid, duration_s=40)
    assert any(post.report.unavailable_cell_count for post in records.desk)
    assert find_missed_deadlines(records) == set()
