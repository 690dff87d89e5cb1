import os
import signal
import subprocess
import sys

import psutil
import pytest

from cellvpp.runtime.process.supervisor import MAX_LOG_BYTES, Supervisor
from checks.harness.processes import block_until, has_exited

BLOCKING_MODULE = "json.tool"  # waits for its standard input


@pytest.fixture
def signal_ignoring_module(tmp_path, monkeypatch):
    (tmp_path / "ignore_signals.py").write_text(
        "import signal, time\n"
        "signal.signal(signal.SIGHUP, signal.SIG_IGN)\n"
        "signal.signal(signal.SIGTERM, signal.SIG_IGN)\n"
        "print('ready', flush=True)\n"
        "time.sleep(120)\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    return "ignore_signals"


def test_running_and_stopped_children_die_with_a_killed_launcher(signal_ignoring_module):
    script = (
        "import signal\n"
        "from cellvpp.runtime.process.supervisor import Supervisor\n"
        "with Supervisor(None) as supervisor:\n"
        f"    for name in 'ab': supervisor.start(name, '{signal_ignoring_module}')\n"
        "    signal.pause()\n"
    )
    with subprocess.Popen([sys.executable, "-c", script], stderr=subprocess.PIPE) as launcher:
        assert launcher.stderr.read(12).count(b"ready") == 2
        children = psutil.Process(launcher.pid).children()
        next(each for each in children if signal_ignoring_module in each.cmdline()).suspend()
        launcher.kill()
    assert len(children) == 3
    block_until(lambda: all(map(has_exited, children)))


def test_stop_escalates_from_sigterm_to_sigkill(tmp_path, signal_ignoring_module):
    with Supervisor(tmp_path) as supervisor:
        paused = supervisor.start("paused", BLOCKING_MODULE)
        paused.send_signal(signal.SIGSTOP)
        ignoring = supervisor.start("ignoring", signal_ignoring_module)
        block_until((tmp_path / "ignoring.log").read_text)
        supervisor.stop(timeout_s=1.0)
    assert (paused.returncode, ignoring.returncode) == (-signal.SIGTERM, -signal.SIGKILL)


def test_restart_replaces_a_child_and_appends_to_its_log(tmp_path, signal_ignoring_module):
    with Supervisor(tmp_path) as supervisor:
        first = supervisor.start("node", signal_ignoring_module)
        block_until(lambda: (tmp_path / "node.log").read_text() == "ready\n")
        second = supervisor.start("node", signal_ignoring_module)
        block_until(lambda: (tmp_path / "node.log").read_text() == "ready\n" * 2)
        assert (first.poll(), second.poll()) == (-signal.SIGKILL, None)
    assert second.returncode == -signal.SIGKILL


def test_log_above_the_limit_is_rotated_while_its_child_writes(tmp_path):
    log_file, backup_file = tmp_path / "node.log", tmp_path / "node.log.1"
    with Supervisor(tmp_path) as supervisor:
        child = supervisor.start("node", BLOCKING_MODULE)
        for size_bytes in (MAX_LOG_BYTES, MAX_LOG_BYTES + 1):
            assert not backup_file.exists()
            os.truncate(log_file, size_bytes)
            supervisor.rotate_logs()
        child.communicate(b"7")
    assert backup_file.stat().st_size == MAX_LOG_BYTES + 1
    assert log_file.read_bytes() == b"7\n"


def test_only_the_owner_can_read_new_old_and_rotated_logs(tmp_path):
    for name in ("old.log", "old.log.1"):
        (tmp_path / name).touch()
        (tmp_path / name).chmod(0o644)
    with Supervisor(tmp_path) as supervisor:
        for name in ("old", "new"):
            supervisor.start(name, BLOCKING_MODULE)
        os.truncate(tmp_path / "new.log", MAX_LOG_BYTES + 1)
        supervisor.rotate_logs()
    assert [path.stat().st_mode & 0o777 for path in tmp_path.glob("*.log*")] == [0o600] * 4


def test_log_is_truncated_even_if_its_copy_cannot_be_written(tmp_path):
    with Supervisor(tmp_path) as supervisor:
        supervisor.start("node", BLOCKING_MODULE)
        (tmp_path / "node.log.1").symlink_to(tmp_path / "absent/file")
        os.truncate(tmp_path / "node.log", MAX_LOG_BYTES + 1)
        supervisor.rotate_logs()
    assert (tmp_path / "node.log").stat().st_size < MAX_LOG_BYTES
