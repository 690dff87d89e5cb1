"""Clients of the HTTP API, which record every request and response."""

import asyncio
import itertools
import random
import time
from datetime import UTC, datetime

import aiohttp

from checks.promises.deployment import LIMIT_NAME, OPERATOR_NAME
from checks.promises.promise import BLOCK_MW_PER_HOME, HISTORY_PERIOD_S, INTERVAL_S, SCHEDULE_PATH
from checks.promises.record import Exchange

RESPONSE_TIMEOUT = aiohttp.ClientTimeout(total=56)  # longer than any pause
HEDGE_DELAY_S = 0.4
REPLICA_COUNT = 3
TARGETS_W_PER_HOME = (-270, -130, -60, 0, 60, 130, 5000, -9000)  # the last two are infeasible
HELD_INTERVAL_COUNT = 5
LIMIT_INTERVAL_S = 6
HISTORY_INTERVAL_S = 0.2
LIMIT_PATH = f"/v1/limits/{LIMIT_NAME}"
CLIENT_LIMIT_PATH = "/v1/limits/clients"


class Desk:
    def __init__(
        self,
        session: aiohttp.ClientSession,
        urls: list[str],
        tokens: dict[str, str],
        exchanges: list[Exchange],
        rng: random.Random,
    ) -> None:
        self._session = session
        self._urls = urls
        self.nodes = range(len(urls))
        self._tokens = tokens | {"invalid": "invalid"}
        self._exchanges = exchanges
        self._rng = rng
        self._answered_posts: list[Exchange] = []
        self._first_period = datetime.fromtimestamp(
            time.time() // HISTORY_PERIOD_S * HISTORY_PERIOD_S, UTC
        )

    async def send_request(
        self,
        path: str,
        body: dict | None = None,
        node: int | None = None,
        token: str = "operate",
        expected_status: int | None = None,
        method: str | None = None,
    ) -> Exchange:
        """`method` defaults to POST with a `body` and GET without, and `node` to a random one."""
        node = self._rng.choice(self.nodes) if node is None else node
        method, started_s = method or ("GET" if body is None else "POST"), time.monotonic()
        headers = {"Authorization": f"Bearer {self._tokens[token]}"}
        result = 0, None
        try:
            async with self._session.request(
                method, self._urls[node] + path, json=body, headers=headers
            ) as response:
                is_json = response.content_type == "application/json"
                result = response.status, await (response.json() if is_json else response.text())
        except (aiohttp.ClientError, TimeoutError):
            pass
        finally:  # a cancelled request may take effect too
            exchange = Exchange(
                node,
                method,
                path,
                body,
                started_s,
                time.monotonic(),
                *result,
                expected_status,
                token,
            )
            self._exchanges.append(exchange)
        return exchange

    async def list_items(self, name: str, query: str = "limit=50") -> list[dict]:
        """Return all pages of the `dispatches` or the `operations`."""
        items, cursor = [], ""
        while True:
            page = await self.send_request(f"/v1/{name}?{query}{cursor}", expected_status=200)
            items += page.response[name]
            if page.response["next_cursor"] is None:
                return items
            cursor = f"&cursor={page.response['next_cursor']}"

    async def post_targets(self, client_id: str, home_count: int) -> None:
        """Post a new target about once a second, whether or not the last one was answered."""
        async with asyncio.TaskGroup() as tasks:
            for sequence in itertools.count():
                target_w = self._rng.choice(TARGETS_W_PER_HOME) * self._rng.uniform(0.8, 1.2)
                target = {"export_change_mw": round(target_w * home_count / 1e6, 3)}
                tasks.create_task(self._post_with_retries(client_id, sequence, target))
                await asyncio.sleep(self._rng.uniform(0, 3))

    async def post_held_targets(self, client_id: str, home_count: int) -> None:
        """Post every `INTERVAL_S`. Absolute and relative targets alternate, and each is held."""
        async with asyncio.TaskGroup() as tasks:
            baseline_mw = (await self.send_request("/v1/capacity")).response["baseline_mw"]
            for sequence in itertools.count():
                step_index, interval_index = divmod(sequence, HELD_INTERVAL_COUNT)
                if interval_index == 0:
                    change_mw = self._rng.choice(TARGETS_W_PER_HOME) * home_count / 1e6
                    target = {"export_change_mw": change_mw}
                    if step_index % 2 == 0:
                        target = {"net_export_mw": round(baseline_mw + change_mw, 3)}
                tasks.create_task(self._post_with_retries(client_id, sequence, target))
                await asyncio.sleep(INTERVAL_S)
                if self._answered_posts:
                    baseline_mw = self._answered_posts[-1].response["baseline_mw"]

    async def start_block(self, home_count: int) -> None:
        """It outlasts every fault. The absolute targets override it, and the others add to it."""
        block = {"starts_at": datetime.now(UTC).isoformat(), "duration_s": 7200}
        body = {"blocks": [block | {"export_change_mw": round(BLOCK_MW_PER_HOME * home_count, 3)}]}
        await self.send_request(SCHEDULE_PATH, body, None, "dispatch", 200, "PUT")

    async def cancel_block(self) -> None:
        """Return once no polled home may follow the block."""
        path = f"{SCHEDULE_PATH}/cancel"
        view = (await self.send_request(path, None, None, "dispatch", 200, "POST")).response
        await asyncio.sleep(
            datetime.fromisoformat(view["committed_until"]).timestamp() - time.time()
        )

    async def send_other_requests(self, counts: dict[str, int]) -> None:
        """Read the views and the reports, and repeat old posts with the same or another target."""
        rng = self._rng
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(0.25)
                paths = [
                    "/v1/capacity",
                    "/v1/status",
                    LIMIT_PATH,
                    "/v1/operations?descending=1&limit=3",
                ]
                paths += [f"/v1/{name}/{rng.randrange(count)}" for name, count in counts.items()]
                if self._answered_posts:
                    newest = self._answered_posts[-1].response
                    paths.append(f"/v1/dispatches/{newest['sequence']}")
                    paths.append(f"/v1/dispatches?request_id={newest['request_id']}")
                    body = dict(rng.choice(self._answered_posts).body)
                    key = "net_export_mw" if "net_export_mw" in body else "export_change_mw"
                    body[key] += rng.choice([0, 1])
                    tasks.create_task(self.send_request("/v1/dispatches", body))
                for path in paths:
                    tasks.create_task(self.send_request(path))

    async def watch_charges(self, homes: list[int]) -> None:
        """Read the charges of `homes`, through an operator limit that is too large to bind."""
        limit = {"homes": homes, "export_limit_mw": 1}
        await self.send_request(CLIENT_LIMIT_PATH, limit, expected_status=200, method="PUT")
        while True:
            await asyncio.sleep(0.5)
            await self.send_request(CLIENT_LIMIT_PATH)

    async def derate_feeders(self, feeder_count: int) -> None:
        for feeder in self._rng.sample(range(feeder_count), feeder_count // 3):
            await asyncio.sleep(6)
            await self.send_request(
                f"/v1/feeders/{feeder}/derate", {"factor": 0.3}, token=OPERATOR_NAME
            )

    async def change_limits(self, home_count: int) -> None:
        """Keep setting limits that are too large to bind, and lift every second one."""

        async def set_and_lift(number: int) -> None:
            path, body = (
                f"/v1/limits/loose-{number}",
                {"homes": [home_count // 2], "export_limit_mw": 1},
            )
            exchange = await self.send_request(path, body, token=OPERATOR_NAME, method="PUT")
            if exchange.status == 200 and number % 2:
                await asyncio.sleep(LIMIT_INTERVAL_S / 2)
                await self.send_request(path, token=OPERATOR_NAME, method="DELETE")

        async with asyncio.TaskGroup() as tasks:
            for number in itertools.count():
                tasks.create_task(set_and_lift(number))
                await asyncio.sleep(LIMIT_INTERVAL_S)

    def format_history_path(self, kind: str, element_id: int) -> str:
        return f"/v1/{kind}/{element_id}/history?since={self._first_period:%Y-%m-%dT%H:%M:%SZ}"

    async def read_history(self, counts: dict[str, int]) -> None:
        """Keep reading the history of the first and the last element of each kind."""
        elements = [(kind, index) for kind, count in counts.items() for index in (0, count - 1)]
        async with asyncio.TaskGroup() as tasks:
            for element in itertools.cycle(elements):
                tasks.create_task(self.send_request(self.format_history_path(*element)))
                await asyncio.sleep(HISTORY_INTERVAL_S)

    async def _post_with_retries(self, client_id: str, sequence: int, target: dict) -> None:
        """Send `target` to one more node after each `HEDGE_DELAY_S` without a report."""
        body = target | {
            "request_id": f"{client_id}-{sequence}",
            "client_id": client_id,
            "client_sequence": sequence,
        }
        is_answered = False

        async def post_once(node: int) -> None:
            nonlocal is_answered
            exchange = await self.send_request("/v1/dispatches", body, node, "dispatch")
            if exchange.status == 200:
                is_answered = True
                self._answered_posts.append(exchange)

        async with asyncio.TaskGroup() as tasks:
            for node in self._rng.sample(self.nodes, len(self.nodes)):
                if not is_answered:
                    tasks.create_task(post_once(node))
                    await asyncio.sleep(HEDGE_DELAY_S)


async def probe_routes(desk: Desk, counts: dict[str, int]) -> None:
    """Request each route, and each documented refusal, from a healthy cluster."""
    target = {"request_id": "refused", "export_change_mw": -1}
    for path in ("/healthz", "/readyz", "/metrics", "/openapi.json", "/v1/overview", "/v1/feeders"):
        await desk.send_request(path, token="read", expected_status=200)
    (oldest,) = (await desk.send_request("/v1/dispatches?limit=1")).response["dispatches"]
    for name, count in (counts | {"dispatches": oldest["sequence"] - 1}).items():
        path = f"/v1/{name}/{count + 1 if name == 'dispatches' else 1}"
        await desk.send_request(path, token="read", expected_status=200)
        await desk.send_request(path, token="invalid", expected_status=401)
        await desk.send_request(f"/v1/{name}/{count}", expected_status=404)
    for path, body, token, status in (
        ("/v1/dispatches", target, "invalid", 401),
        ("/v1/dispatches", target, "read", 403),
        ("/v1/dispatches", {"request_id": "refused"}, "dispatch", 422),
        ("/v1/dispatches", target | {"export_change_mw": float("nan")}, "dispatch", 422),
        ("/v1/dispatches", target | {"net_export_mw": 1}, "dispatch", 422),
        ("/v1/dispatches", target | {"unknown": 1}, "dispatch", 422),
        ("/v1/dispatches", target | {"client_id": "x" * 5000}, "dispatch", 413),
        ("/v1/dispatches", target | {"client_id": "a", "client_sequence": 0}, "dispatch", 409),
        ("/v1/dispatches?limit=1001", None, "read", 422),
        ("/v1/dispatches.csv", None, "read", 200),
        ("/v1/feeders/0/derate", {"factor": 0.5}, "dispatch", 403),
        ("/v1/feeders/0/derate", {"factor": 0.5, "rating_version": 99}, "operate", 409),
        ("/v1/recovery", {"lost_nodes": [2]}, "operate", 409),
        ("/v1/simulation/events", {"kind": "start_cloud"}, "operate", 404),
    ):
        await desk.send_request(path, body, token=token, expected_status=status)
    if len(desk.nodes) == REPLICA_COUNT:
        await desk.send_request("/v1/nodes/0/drain", {"is_drained": True}, expected_status=409)
