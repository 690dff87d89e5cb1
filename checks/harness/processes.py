"""Event loops, waits and the CLI, for the tests of any package."""

import asyncio
import functools
import time

import psutil
import pytest
import uvloop

from cellvpp.cli.main import main

TIMEOUT_S = 60.0
START_TIMEOUT_S = 400  # includes compiling every kernel on a busy machine


def run_async(test):
    """Run a coroutine test on the production event loop."""

    @functools.wraps(test)
    def run_test(*arguments, **fixtures):
        uvloop.run(asyncio.wait_for(test(*arguments, **fixtures), TIMEOUT_S))

    return run_test


async def wait_until(predicate):
    async with asyncio.timeout(TIMEOUT_S):
        while not predicate():
            await asyncio.sleep(0.005)


def block_until(predicate, poll_interval_s=0.05, timeout_s=TIMEOUT_S):
    deadline_s = time.monotonic() + timeout_s
    while not predicate():
        assert time.monotonic() < deadline_s, f"the predicate is still false after {timeout_s} s"
        time.sleep(poll_interval_s)


def run_cli(*arguments):
    """Run `cellvpp` in this process, and return its exit code."""
    with pytest.raises(SystemExit) as raised:
        main([str(argument) for argument in arguments])
    return raised.value.code


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def read_tree(directory):
    """Return the content of every file that is not empty, which leaves out the lock files."""
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {path: content for path in paths if (content := path.read_bytes())}
