import numpy as np

from cellvpp.control.cell.dispatch_logs import claim_cells, remap_log
from cellvpp.grid.ids import ABSENT
from cellvpp.protocol.entries import CommandTerms, DispatchLog
from cellvpp.protocol.log_time import LogTime


def create_log():
    terms = CommandTerms(LogTime(1, 0.0, 0.0), 12.0, np.ones(2, np.bool_), -4000, 0, 0)
    return DispatchLog(commands=[(terms, np.array([[-1100, 0, 0], [-2200, 0, -1100]], np.int32))])


def test_cell_that_changes_shard_takes_its_part_of_the_share():
    """Its homes keep their setpoints, so the whole share would pass the target when resumed."""
    log = remap_log(create_log(), np.array([0, ABSENT], np.int32), np.zeros(0, np.int32))
    ((terms, _),) = log.commands
    assert (terms.share_w, terms.addressed.tolist()) == (-1000, [True, False])


def test_cell_that_changes_resource_takes_its_part_of_the_share():
    logs = claim_cells({"default": create_log()}, "north", np.array([False, True]))
    assert {name: log.commands[0][0].share_w for name, log in logs.items()} == {
        "default": -1000,
        "north": -3000,
    }
