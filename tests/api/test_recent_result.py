import asyncio

from cellvpp.api.recent_result import RecentResult
from checks.harness.processes import run_async


@run_async
async def test_slow_read_is_awaited_once_and_then_answered_from_its_previous_result():
    recent, results = RecentResult(max_age_s=60, refresh_timeout_s=0.01), asyncio.Queue()
    assert await recent.fetch_result(results.get, 0.02) is None
    asyncio.get_running_loop().call_later(0.03, results.put_nowait, "first")
    assert await recent.fetch_result(results.get, 30) == "first"
    assert await recent.fetch_result(results.get, 30) == "first"
    assert recent.age_s > 0.05
    results.put_nowait("second")
    assert await recent.fetch_result(results.get, 30) == "second"
    results.put_nowait(None)
    assert await recent.fetch_result(results.get, 30) is None


@run_async
async def test_old_result_is_not_returned():
    recent, results = RecentResult(max_age_s=0, refresh_timeout_s=0.01), asyncio.Queue()
    results.put_nowait("first")
    await recent.fetch_result(results.get, 30)
    assert results.empty()
    assert await recent.fetch_result(results.get, 0.02) is None
