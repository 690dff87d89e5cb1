"""A scenario's derates never lift an operator's."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cellvpp.api.errors import ApiError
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
        ({3: 0.75}, [0.75, 0.75]),
    ],
)
@pytest.mark.parametrize("is_concurrent", [False, True])
@run_async
async def test_lowest_derate_holds_and_the_operators_remains(
    monkeypatch, factors_by_time, expected, is_concurrent
):
    """With `is_concurrent`, the operator's derate arrives between the read and the post."""
    feeder, posted, pending = SimpleNamespace(rating_factor=1.0, rating_version=0), [], []

    def store_factor(factor):
        feeder.rating_factor = factor
        feeder.rating_version += 1

    async def apply_operator_derate(_clock, time_s):
        if time_s in factors_by_time:
            (pending.append if is_concurrent else store_factor)(factors_by_time[time_s])

    async def derate_feeder(_feeder_id, factor, rating_version=None):
        if pending:
            store_factor(pending.pop())
        if rating_version not in (None, feeder.rating_version):
            raise ApiError("conflict", "rating_version is outdated")
        store_factor(factor)
        posted.append(factor)
        return feeder

    monkeypatch.setattr(derates, "sleep_until", apply_operator_derate)
    client = Mock(get_feeder=AsyncMock(return_value=feeder), derate_feeder=derate_feeder)
    event = DerateFeeders(at_s=1, duration_s=2, feeders=1, factor=0.75)
    writer = Mock(clock=Mock(read_s=lambda: 0))

    await derates.post_derates(client, writer, Scenario(events=(event,)), LAYOUT, 0)

    assert posted == expected


@run_async
async def test_conflict_without_another_derate_is_raised(monkeypatch):
    monkeypatch.setattr(derates, "sleep_until", AsyncMock())
    client = Mock(
        get_feeder=AsyncMock(return_value=SimpleNamespace(rating_factor=1.0, rating_version=0)),
        derate_feeder=AsyncMock(side_effect=ApiError("conflict", "a model change is open")),
    )
    scenario = Scenario(events=(DerateFeeders(at_s=1, feeders=1, factor=0.75),))

    with pytest.raises(ApiError, match="model change"):
        await derates.post_derates(client, Mock(), scenario, LAYOUT, 0)
