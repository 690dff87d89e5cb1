from math import inf
from unittest.mock import Mock

import numpy as np

from checks.promises import service_checks
from checks.promises.record import UNKNOWN, Frame
from checks.promises.service_checks import list_round_pairs


def test_round_that_a_partition_held_back_is_not_taken_for_the_previous_one():
    held, first, lost, second = (
        Frame(0, 0.0, {"lease_id": lease_id}, delivered_s)
        for lease_id, delivered_s in (([8, 4], 51), ([9, 1], 48), ([9, 2], inf), ([9, 3], 52))
    )
    assert list_round_pairs([held, first, lost, second]) == [(first, held), (first, second)]


def test_overtaken_round_that_omits_a_home_does_not_excuse_its_lapse(monkeypatch):
    frames = [
        Frame(0, 0.0, {"lease_id": lease_id, "export_limit_w": np.array([limit_w])}, delivered_s)
        for lease_id, limit_w, delivered_s in (([9, 1], 1000, 0), ([8, 5], UNKNOWN, 30))
    ]
    shard = Mock(find_leased_homes=lambda *_: np.array([False]))
    monkeypatch.setattr(service_checks, "iterate_shards", lambda _: [shard])
    record = Mock(phases=[], group_frames_by_link=lambda _: {(0, 0): frames})
    assert [has_passed for has_passed, _ in service_checks.check_leases_continue(record)] == [False]
