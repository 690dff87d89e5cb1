import platform

import psutil
import pytest

from checks.harness.processes import run_async
from tests.history.support import HistoryCluster
from tests.history.test_repair import wait_for_repairs


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc trims its heap")
@run_async
async def test_writer_returns_the_free_pages_of_its_heap(tmp_path):
    cluster, process = HistoryCluster(tmp_path), psutil.Process()
    blocks = [b"x" * 65_536 for _ in range(4000)]
    blocks = blocks[::100]  # these keep the allocator from shrinking the heap by itself
    initial_bytes = process.memory_info().rss
    cluster.start_writers()
    for _ in range(2):
        await wait_for_repairs(cluster)
    assert process.memory_info().rss < initial_bytes - 100e6
