import subprocess
import sys

from cellvpp.simulator.live.usage import UsageMonitor

WORKER_BYTES = 200_000_000
WORKER = f"data = b'x' * {WORKER_BYTES}; print(flush=True); import sys; sys.stdin.read()"
NODE = f"import subprocess, sys; subprocess.run([sys.executable, '-c', {WORKER!r}])"


def test_peak_memory_includes_the_workers_of_a_node():
    monitor = UsageMonitor()
    monitor.sample_processes({})
    initial_bytes = monitor.peak_rss_bytes
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", NODE], **pipes) as node:
        node.stdout.readline()
        monitor.sample_processes({"node-0": node.pid})
    assert monitor.peak_rss_bytes - initial_bytes > WORKER_BYTES / 2
