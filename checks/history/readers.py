"""A month of stored history, and clients that export it or read large views without a pause."""

import asyncio
import io
import random
import ssl
import time
from collections import Counter
from datetime import UTC, datetime

import aiohttp
import numpy as np
import polars as pl

from cellvpp.history.files import HistoryFiles
from cellvpp.history.rows import SCHEMA
from cellvpp.protocol.history import PERIOD_S

DAY_S = 86_400
DAY_COUNT = 29
HOME_COUNT = 2048  # four row groups in each file
VIEW_PATHS = ["/v1/cells/0", "/v1/dispatches.csv", "/v1/rankings/homes?by=curtailment&limit=1000"]


def store_month(root):
    """Store whole days of random rows up to the last midnight, and return their time span."""
    until_s, generator = int(time.time()) // DAY_S * DAY_S, np.random.default_rng(0)
    days_s = range(until_s - DAY_COUNT * DAY_S, until_s, DAY_S)
    ids, offsets_s = (each.ravel() for each in np.mgrid[:HOME_COUNT, :DAY_S:PERIOD_S])
    for day_s in days_s:
        columns = {
            name: generator.integers(0, 500, len(ids)) if name.endswith("_wh") else None
            for name in SCHEMA
        }
        columns |= {"id": ids, "start": 1000 * (day_s + offsets_s), "observed_s": PERIOD_S}
        content = io.BytesIO()
        pl.DataFrame(columns).cast(SCHEMA).write_parquet(content, row_group_size=len(ids) // 4)
        HistoryFiles(root).create_file("homes/0", day_s, day_s + DAY_S, content.getvalue())
    return days_s


def format_span(span_s):
    times = (datetime.fromtimestamp(each, UTC).isoformat() for each in (span_s.start, span_s.stop))
    return dict(zip(("since", "until"), times, strict=True))


def create_session(operator):
    tls = ssl.create_default_context(cafile=operator.ca_file)
    headers = {"authorization": f"Bearer {operator.load_tokens().read}"}
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls, limit=0), headers=headers)


async def export_months(operator, urls, month_s, client_count, until_s):
    """Count the answers by status. A 200 that lacks a period counts as `incomplete`."""
    counts, generator = Counter(), random.Random(0)

    async def run_client(url):
        while time.time() < until_s:
            path = f"/v1/homes/{generator.randrange(HOME_COUNT)}/history"
            suffix, marker = generator.choice([("", b':"complete"'), (".csv", b",complete")])
            async with http.get(url + path + suffix, params=format_span(month_s)) as response:
                row_count = (await response.read()).count(marker)
            is_incomplete = response.ok and row_count != DAY_COUNT * DAY_S // PERIOD_S
            counts["incomplete" if is_incomplete else f"history {response.status}"] += 1

    async def read_views(url):
        while time.time() < until_s:
            async with http.get(url + generator.choice(VIEW_PATHS)) as response:
                await response.read()
            counts[f"views {response.status}"] += 1

    async with create_session(operator) as http:
        await asyncio.gather(
            *(run_client(urls[index % len(urls)]) for index in range(client_count)),
            *map(read_views, urls * (client_count // 8)),
        )
    return counts
