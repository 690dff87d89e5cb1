"""Seeds that each reach one rare state in which a lease, a rating or a voltage is at risk."""

import pytest

from cellvpp.simulator.virtual.seeds.runner import run_seed

SEEDS = {
    "residual-of-a-cut-cell-under-a-derate": 7201349,
    "readings-of-different-ages": 7200104,
    "new-home-on-a-three-phase-grid": 8001444,
    "import-beside-a-feeder-phase-that-load-fills": 8002744,
    "new-home-with-a-large-load": 8001746,
    "volt-var-response-that-outlasts-its-export": 8003384,
    "grant-from-before-the-first-load-reading": 8030877,
    "default-that-moves-under-a-derate": 8032464,
    "cell-below-its-default-grant-in-a-model-change": 8031022,
    "lapsed-homes-after-an-outage": 8120052,
    "load-near-a-voltage-collapse": 8052539,
    "export-beside-an-importing-feeder-phase": 8050983,
    "first-generator-of-a-home": 8052485,
    "absorption-from-the-previous-model": 8120453,
    "old-default-beside-slow-leases": 8120866,
    "volt-var-response-on-another-phase": 7013082,
    "export-beside-an-overloaded-conductor": 9650604,
}


@pytest.mark.parametrize("seed", SEEDS.values(), ids=SEEDS)
def test_seed_keeps_the_lease_and_headroom_promises(seed):
    kinds = "at ", "voltage:", "overload:", "headroom:", "expired_lease:"

    assert [failure for failure in run_seed(seed).failures if failure.startswith(kinds)] == []


def test_devices_do_not_keep_a_transformer_overloaded():
    assert [each for each in run_seed(9771005).failures if each.startswith("overload:")] == []
