import numpy as np

from cellvpp.leases.holder import accept_leases, create_holders
from cellvpp.leases.terms import LeaseId


def offer_lease(holders, lease_id, token_time_s=100.0, has_own_token=True):
    return accept_leases(holders, lease_id.pack(), np.array([has_own_token]), token_time_s, 12.0)[0]


def test_rule_1_lease_expires_from_the_token_time():
    holders = create_holders(1)
    assert offer_lease(holders, LeaseId(1, 1), token_time_s=100.0)
    assert holders.expiry_s[0] == 112.0


def test_rule_4_only_a_higher_epoch_or_sequence_is_accepted():
    holders = create_holders(1)
    assert offer_lease(holders, LeaseId(2, 5))
    for lease_id in [LeaseId(2, 5), LeaseId(2, 4), LeaseId(1, 2**32 - 1)]:
        assert not offer_lease(holders, lease_id, token_time_s=200.0)
    assert holders.expiry_s[0] == 112.0
    assert offer_lease(holders, LeaseId(3, 1))


def test_rule_4_token_of_another_boot_is_refused():
    holders = create_holders(1)
    assert not offer_lease(holders, LeaseId(1, 1), has_own_token=False)
    assert holders.expiry_s[0] == -np.inf
