# Three kinds of unread power were understated

**Found by** a reading of every input of the state estimate that can be unknown, after [a diluted reserve](shared-bus-dilutes-large-load.md).

| case | it counted as | fix |
| --- | --- | --- |
| an unread customer whose load in the file is below -20 kW | no generation | It counts like export beyond an envelope, also in a forecast |
| an unread large customer with a power factor of 0.8 | its watts at 0.95 | It counts at its apparent power |
| a polled home with an unknown load, whose meter shows 9 kW of import | its share of the load bound | Import beyond its devices' ratings counts as load |

**Cost.** Less room beside such homes, while they are unread.

**Tests.** The tests of a generating and of a reactive customer in `tests/envelopes/safety/test_reserved_loads.py`, and that of polled import in `tests/control/cell/leasing/test_readings.py`.
