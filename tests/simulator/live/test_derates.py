"""A scenario's derates never lift an operator's."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cellvpp.simulator.field_events import DerateFeeders
from cellvpp.simulator.live import derates
from cellvpp.simulator.scenario import Scenario
from checks.harness.processes import run_async
from tests.simulator.test_field_events import LAYOUT


@pytest.mark.parametrize(
    ("factors_by_time", "expected"),
    [
        ({}, [0.75, 1]),
        ({1: 0.5}, [0.5, 0.5]),
        ({1: 0.875}, [0.75, 0.875]),
        ({3: 0.25}, [0.75, 0.25]),
    ],
)
@run_async
async def test_lowest_derate_holds_and_the_operators_remains(
    monkeypatch, factors_by_time, expected
):
    feeder, posted = SimpleNamespace(rating_factor=1.0), []

    async def apply_operator_derate(_clock, time_s):
        feeder.rating_factor = factors_by_time.get(time_s, feeder.rating_factor)

    async def derate_feeder(_feeder_id, factor):
        feeder.rating_factor = factor
        posted.append(factor)
        return feeder

    monkeypatch.setattr(derates, "sleep_until", apply_operator_derate)
    client = Mock(get_feeder=AsyncMock(return_value=feeder), derate_feeder=derate_feeder)
    event = DerateFeeders(at_s=1, duration_s=2, feeders=1, factor=0.75)
    writer = Mock(clock=Mock(read_s=lambda: 0))

    await derates.post_derates(client, writer, Scenario(events=(event,)), LAYOUT, 0)

    assert posted == expected
