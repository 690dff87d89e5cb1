import subprocess
import sys

SCRIPT = """
import os, time
from cellvpp.model.parallel import map_in_processes
os.sched_getaffinity = lambda _: {0, 1}
def run_job(_):
    os.write(1, b"started\\n")
    time.sleep(120)
map_in_processes(run_job, [0, 1])
"""


def test_workers_release_their_descriptors_when_their_parent_is_killed():
    with subprocess.Popen([sys.executable, "-c", SCRIPT], stdout=subprocess.PIPE) as parent:
        assert parent.stdout.readline() == b"started\n"
        parent.kill()
        parent.communicate(timeout=30)  # until every worker has closed the pipe
