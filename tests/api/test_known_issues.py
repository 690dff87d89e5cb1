"""Open bugs of the export service's limits."""

from contextlib import suppress
from datetime import UTC, datetime, timedelta
from unittest.mock import AsyncMock, Mock

import numpy as np

from cellvpp.api.routes import export_service
from cellvpp.counters import compute_epoch_floor, compute_first_id
from cellvpp.errors import InputError
from cellvpp.grid.ids import IdList
from checks.harness.processes import run_async
from tests.known_issues import mark_known_issue

START = datetime(2026, 1, 1, tzinfo=UTC)


@mark_known_issue("added-home-shortens-export-report: one new id counts as a full block of ids")
@run_async
async def test_month_of_20000_homes_can_be_exported_after_one_is_added():
    added_id = compute_first_id(20_000, 1, compute_epoch_floor(START))
    call = Mock(
        parameters=export_service.ExportParameters(
            by="home", since=START, until=START + timedelta(days=30)
        )
    )
    backend, history = call.services.backend, call.services.history
    backend.get_topology().index.ids.homes = IdList.from_array(np.int32([*range(20_000), added_id]))
    backend.name_search.find_by_ids.return_value = {}
    history.configure_mock(is_summing=False, render_export_service=AsyncMock(return_value=b"id"))

    with suppress(InputError):
        await export_service.export_export_service(call)

    assert history.render_export_service.await_count == 1
