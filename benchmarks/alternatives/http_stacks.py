"""Times `POST /v1/dispatches` on a backend that answers at once, by server and by client.

FastAPI and httpx are the rejected alternatives (journal/http-stack.md). To run it:
`pip install fastapi && python -m benchmarks.alternatives.http_stacks`.
"""

import itertools
import multiprocessing
import socket
import statistics
import time
from types import SimpleNamespace
from typing import Annotated

import fastapi
import httpx
import msgspec
import pydantic
import uvicorn
import uvloop
from fastapi.security import HTTPBearer
from prometheus_client import CollectorRegistry

from cellvpp.api.admission import ApiLimits
from cellvpp.api.client import Client
from cellvpp.api.server import serve_api
from cellvpp.runtime.credentials import ClientConfig
from checks.harness.api import TOKENS, create_report

REPORT_JSON = msgspec.json.encode(create_report(1))
BODY = b'{"request_id": "a", "export_change_mw": -800}'
HEADERS = {"authorization": f"Bearer {TOKENS.dispatch}", "content-type": "application/json"}


def serve_with_starlette(listener):
    async def submit(_):
        return REPORT_JSON

    backend = SimpleNamespace(submit=submit, registry=CollectorRegistry())
    uvloop.run(serve_api(backend, listener, TOKENS, limits=ApiLimits(writes_per_s=1e9)))


def serve_with_fastapi(listener):
    class Target(pydantic.BaseModel):
        request_id: str
        export_change_mw: float

    app = fastapi.FastAPI()

    @app.post("/v1/dispatches")
    async def post_dispatch(target: Target, _: Annotated[object, fastapi.Depends(HTTPBearer())]):
        return fastapi.Response(REPORT_JSON)

    uvicorn.Server(uvicorn.Config(app, log_level="error", access_log=False)).run([listener])


async def time_clients(server_name, address):
    url = f"http://127.0.0.1:{address[1]}"
    lines = [
        f"{name}: {value}" for name, value in (HEADERS | {"content-length": len(BODY)}).items()
    ]
    request = "\r\n".join(["POST /v1/dispatches HTTP/1.1", "host: a", *lines, "", ""]).encode()
    connection = socket.create_connection(address)

    async def post_on_socket():
        connection.sendall(request + BODY)
        while not connection.recv(4096).endswith(b"}"):
            pass

    async with Client(ClientConfig([url], TOKENS.dispatch)) as client, httpx.AsyncClient() as other:
        posts = {
            "socket": post_on_socket,
            "Client": lambda: client.post_target(-800),
            "httpx": lambda: other.post(f"{url}/v1/dispatches", content=BODY, headers=HEADERS),
        }
        for client_name in ("socket", "httpx", "Client"):
            durations_ms = []
            for _ in range(500):
                started_at_s = time.perf_counter()
                await posts[client_name]()
                durations_ms.append(1000 * (time.perf_counter() - started_at_s))
            print(f"{server_name:22} {client_name:7} p50 {statistics.median(durations_ms):.3f} ms")
    connection.close()


def main():
    for _, serve in itertools.product(range(3), (serve_with_starlette, serve_with_fastapi)):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            process = multiprocessing.Process(target=serve, args=(listener,), daemon=True)
            process.start()
            uvloop.run(time_clients(serve.__name__, listener.getsockname()))
            process.terminate()


if __name__ == "__main__":
    main()
