from cellvpp.envelopes.planning import Planning
from tests.backup.test_unknown_homes import UNKNOWN_W, play_restore
from tests.known_issues import mark_known_issue


@mark_known_issue("K9: no ledger charges the default of an offline home that the backup lacks")
def test_voltage_stays_in_the_band_beside_many_homes_that_the_backup_lacks():
    """The voltage is back inside the band once the neighbours' leases have fallen."""
    _, samples = play_restore(6 * UNKNOWN_W)
    assert max(sample.voltage_max_pu for sample in samples) <= Planning().voltage_max_pu
