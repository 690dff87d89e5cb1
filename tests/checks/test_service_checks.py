from math import inf

from checks.promises.record import Frame
from checks.promises.service_checks import list_round_pairs


def test_round_that_a_partition_held_back_is_not_taken_for_the_previous_one():
    held, first, lost, second = (
        Frame(0, 0.0, {"lease_id": lease_id}, delivered_s)
        for lease_id, delivered_s in (([8, 4], 51), ([9, 1], 48), ([9, 2], inf), ([9, 3], 52))
    )
    assert list_round_pairs([held, first, lost, second]) == [(first, held), (first, second)]
