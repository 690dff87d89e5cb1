import subprocess
import sys
from contextlib import ExitStack

import psutil

from cellvpp.simulator.live.usage import UsageMonitor

FILE_BYTES = 100_000_000
WORKER_BYTES = 200_000_000
WORKER = f"data = b'x' * {WORKER_BYTES}; print(flush=True); import sys; sys.stdin.read()"
NODE = f"import subprocess, sys; subprocess.run([sys.executable, '-c', {WORKER!r}])"


def test_peak_memory_counts_each_mapped_file_once(tmp_path):
    script = (
        "import mmap, sys; file = open(sys.argv[1], 'r+b'); pages = mmap.mmap(file.fileno(), 0); "
        "pages[::4096]; print(flush=True); sys.stdin.read()"
    )
    for name in "ab":
        (tmp_path / name).write_bytes(bytes(FILE_BYTES))
    initial_monitor, monitor = UsageMonitor(), UsageMonitor()
    initial_monitor.sample_processes({})
    with ExitStack() as stack:
        for name in "aaaabbbb":
            command = [sys.executable, "-S", "-c", script, tmp_path / name]
            worker = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            stack.enter_context(worker).stdout.readline()
        monitor.sample_processes({})
    own_mapped_bytes = psutil.Process().memory_info().shared
    added_bytes = monitor.peak_rss_bytes - initial_monitor.peak_rss_bytes
    assert 2 * FILE_BYTES - own_mapped_bytes < added_bytes < 3 * FILE_BYTES


def test_peak_memory_includes_the_workers_of_a_node():
    monitor = UsageMonitor()
    monitor.sample_processes({})
    initial_bytes = monitor.peak_rss_bytes
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", NODE], **pipes) as node:
        node.stdout.readline()
        monitor.sample_processes({"node-0": node.pid})
    assert monitor.peak_rss_bytes - initial_bytes > WORKER_BYTES / 2
