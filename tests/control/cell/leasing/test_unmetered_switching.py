"""Capacitors that switch on together beside homes at their limits."""

from cellvpp.audit.records import VoltageExcursion
from cellvpp.audit.run import audit_run
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import SwitchUnmetered
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.run import run_virtual
from tests.envelopes.safety.test_unread_power import BANK, format_streets


def play_switching(directory, **planning):
    """Return the findings and the excursions. The capacitors are off for the first 60 s."""
    (path := directory / "feeder.dss").write_text(
        format_streets(
            *(BANK.format(index=index) for index in range(3)), "edit vsource.source pu=1.025"
        )
    )
    scenario = Scenario(
        start_time="12:00",
        duration_s=100,
        grid=GridSpec(network=str(path), solar_penetration=1.0),
        planning=Planning(**planning),
        events=(SwitchUnmetered(at_s=0, duration_s=60, generation_factor=0),),
    )
    records = run_virtual(scenario, None, lambda _: None)
    excursions = [each.event for _, each in records.field if isinstance(each, VoltageExcursion)]
    return audit_run(records).findings, excursions


def test_reserve_keeps_the_band_when_all_capacitors_switch_on(tmp_path):
    assert play_switching(tmp_path, minimum_headroom_fraction=0) == ([], [])


def test_audit_excuses_a_brief_excursion_after_a_switching_without_reserve(tmp_path):
    findings, excursions = play_switching(tmp_path, minimum_headroom_fraction=1)

    assert findings == []
    assert excursions and all(each.start_s >= 60 and each.duration_s < 12 for each in excursions)
