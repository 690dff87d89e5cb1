"""Shared by the runtime tests."""

import asyncio
import functools
import time

import uvloop

TIMEOUT_S = 60.0


def run_async(test):
    """Run a coroutine test on the production event loop."""

    @functools.wraps(test)
    def run_test(*arguments, **fixtures):
        uvloop.run(test(*arguments, **fixtures))

    return run_test


async def wait_until(predicate):
    async with asyncio.timeout(TIMEOUT_S):
        while not predicate():
            await asyncio.sleep(0.005)


def block_until(predicate, poll_interval_s=0.05):
    deadline_s = time.monotonic() + TIMEOUT_S
    while not predicate():
        assert time.monotonic() < deadline_s, "timed out"
        time.sleep(poll_interval_s)


def read_tree(directory):
    """Return the content of every file that is not empty, which leaves out the lock files."""
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {path: content for path in paths if (content := path.read_bytes())}
