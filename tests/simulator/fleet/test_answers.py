import numpy as np

from cellvpp.market.devices import build_device_table
from cellvpp.simulator.fleet.answers import Answers, find_devices


def test_only_arrived_answers_are_stored_and_a_large_power_widens_the_array():
    table = build_device_table(np.int32([0, 3]), *np.int32([[1, 0, 1], [0, 0, 0], [1, 1, 1]]))
    devices, _ = find_devices(table, np.array([False, True, True]))
    arrays = {"load_w": np.int32([10, 20]), "maximum_w": np.int32([1, 2, 400_000])}
    stored = {"load_w": np.zeros(3, np.int32), "maximum_w": np.zeros(5, np.int16)}

    answers = Answers(np.int32([1, 2]), devices, arrays)
    is_complete = answers.copy_into(stored, table, np.array([True, False, True]))

    assert not is_complete
    assert stored["load_w"].tolist() == [0, 0, 20]
    assert stored["maximum_w"].tolist() == [0, 1, 0, 0, 400_000]
