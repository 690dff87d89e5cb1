# The HTTP server and client libraries

**Problem.** The API runs on the node's event loop, and latency is measured at the desk, so server
and client both count against a dispatch of about 15 ms. Every node imports the server at start.

`benchmarks/alternatives/http_stacks.py` posts targets back to back to a backend that answers at
once. Medians of three alternating runs in ms, on a shared 32-core machine:

| server | raw socket | our client (aiohttp) | bare httpx |
| --- | --- | --- | --- |
| Starlette and msgspec, with tokens, limits and metrics | 0.275, 0.306, 0.320 | 0.66, 0.74, 0.64 | 2.30, 2.27, 2.08 |
| FastAPI and pydantic, with none of those | 0.324, 0.363, 0.333 | 0.71, 0.70, 0.63 | 2.05, 2.45, 1.87 |

**Server.** The plan was FastAPI. Per request the two barely differ. The import decided it: 389 to
510 ms against 168 to 194 ms, in every node. The views are msgspec structs that arrive as JSON
already, so pydantic would have needed a second copy of each. The cost of Starlette is our own
OpenAPI generator of about 80 lines.

**Client.** aiohttp by itself takes about 1.5 ms off every dispatch, a tenth of the budget.

**A mistake.** The client first shared its `client.json` struct with `runtime`, which imports NumPy.
`cellvpp status` then took 0.92 s and 3.2 s of CPU. With the struct in a module without NumPy,
`cellvpp dispatch` took 0.65 s and 0.55 s of CPU.

**Connection limit.** uvicorn's `limit_concurrency` answers 503 to everyone once readers hold the
connections, and its httptools protocol has no bound on header size (both read in its source).
`api/connections.py` evicts the oldest reader instead and counts header bytes.
