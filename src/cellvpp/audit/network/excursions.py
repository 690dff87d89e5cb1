"""Times and records each cell's excursions.

An excursion starts when any bus and phase of a cell is beyond the normal band, whatever the cause.
It ends once the cell has stayed inside for `MIN_CLEAR_S`, so an oscillation is one excursion. Its
duration is its time beyond the band.
"""

from dataclasses import dataclass, field
from typing import Final, NamedTuple

from cellvpp.audit import records
from cellvpp.audit.network.feeder import Feeder
from cellvpp.audit.recorder import Recorder

MIN_CLEAR_S: Final = 30.0


class Observation(NamedTuple):
    """One cell in one physics step. It holds until the next step."""

    is_beyond: bool = False
    is_relievable: bool = False
    is_directly_relievable: bool = False  # without polled homes
    is_too_far_out: bool = True  # False while load alone explains every exceeded limit

    @property
    def needs_polled_homes(self) -> bool:
        return self.is_relievable and not self.is_directly_relievable


@dataclass(slots=True)
class Excursion:
    cell_name: str
    start_s: float
    end_s: float  # of its newest time beyond the band
    observation: Observation = field(default_factory=Observation)
    duration_s: float = 0.0
    too_far_out_s: float = 0.0
    relievable_s: float = 0.0
    directly_relievable_s: float = 0.0
    is_violation: bool = False
    # At its deepest bus, phase and step:
    depth_pu: float = 0.0
    voltage_pu: float = 0.0
    load_alone_pu: float = 0.0


class ExcursionTracker:
    """Keeps the excursions that have not ended, by the id of their cell."""

    def __init__(self) -> None:
        self.open_excursions: dict[int, Excursion] = {}
        self._time_s = self.longest_s = 0.0

    def advance_to(self, time_s: float) -> dict[int, Excursion]:
        """Start a physics step, in which cells are inside until observed. Return those that end."""
        ended, elapsed_s, self._time_s = {}, time_s - self._time_s, time_s
        for cell, excursion in list(self.open_excursions.items()):
            observation, excursion.observation = excursion.observation, Observation()
            if observation.is_beyond:
                excursion.end_s = time_s
                excursion.duration_s += elapsed_s
                excursion.too_far_out_s += elapsed_s * observation.is_too_far_out
                excursion.relievable_s += elapsed_s * observation.is_relievable
                excursion.directly_relievable_s += elapsed_s * observation.is_directly_relievable
                self.longest_s = max(self.longest_s, excursion.duration_s)
            elif time_s - excursion.end_s >= MIN_CLEAR_S:
                ended[cell] = self.open_excursions.pop(cell)
        return ended

    def observe_cell(self, feeder: Feeder, cell: int, observation: Observation) -> Excursion:
        cell_id = int(feeder.grid.ids.cells[cell])
        if not (excursion := self.open_excursions.get(cell_id)):
            excursion = Excursion(feeder.grid.get_cell_name(cell), self._time_s, self._time_s)
            self.open_excursions[cell_id] = excursion
        excursion.observation = observation
        return excursion


def record_excursions(recorder: Recorder, excursions: dict[int, Excursion]) -> None:
    for cell, excursion in excursions.items():
        event = records.ExcursionEvent(
            cell=cell,
            cell_name=excursion.cell_name,
            start_s=round(excursion.start_s, 2),
            duration_s=round(excursion.duration_s, 2),
            relievable_s=round(excursion.relievable_s, 2),
            depth_pu=round(excursion.depth_pu, 5),
            voltage_pu=round(excursion.voltage_pu, 5),
            load_alone_pu=round(excursion.load_alone_pu, 5),
            is_violation=excursion.is_violation,
        )
        recorder.append(records.VoltageExcursion(*recorder.create_header(), event))
