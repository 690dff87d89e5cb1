import numpy as np

from cellvpp.control.cell.tracking.commands import CommandHistory


def test_merging_keeps_the_total_the_oldest_time_and_the_newest_steps():
    history = CommandHistory(cell_count=1)
    for time_s in range(1, 6):
        history.record_command(np.full((1, 3), time_s**2), time_s)
        history.merge_steps(max_count=2)
    assert history.sent_s.tolist() == [1, 4, 5]
    assert history.sum_steps_w()[:, 0].tolist() == [9, 7, 9]
