"""Child processes that never outlive their launcher.

The children share a process group with a shell that waits on a pipe from the launcher. When the
launcher ends in any way the pipe closes, and the shell sends SIGKILL to the group. This needs
nothing from the children, so it also ends those that are stopped.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Final, Self

from cellvpp.runtime.process.tuning import TUNED_ENVIRONMENT

MAX_LOG_BYTES: Final = 8 << 20
_ORPHAN_TIMEOUT_S: Final = 3.0

# The kernel sends SIGHUP to an orphaned process group that has a stopped member.
_WATCHDOG_SCRIPT: Final = "trap '' HUP INT TERM; echo; read _; kill -s KILL 0"


class Supervisor:
    """A context manager that kills every child on exit."""

    def __init__(self, log_directory: Path | None) -> None:
        """Children append to `log_directory/NAME.log`, or else share the launcher's output."""
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._log_directory = log_directory

    def __enter__(self) -> Self:
        self._watchdog = subprocess.Popen(
            ["/bin/sh", "-c", _WATCHDOG_SCRIPT],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            process_group=0,
        )
        if self._watchdog.stdout:
            self._watchdog.stdout.readline()  # the trap is now set
        return self

    def __exit__(self, *_: object) -> None:
        self._watchdog.communicate()
        for process in self.processes.values():
            process.communicate()
        # A killed node's history processes stay in the group until init reaps them.
        deadline_s = time.monotonic() + _ORPHAN_TIMEOUT_S
        with suppress(ProcessLookupError):
            while time.monotonic() < deadline_s:
                os.killpg(self._watchdog.pid, 0)
                time.sleep(0.01)

    def start(self, name: str, module: str, *arguments: str) -> subprocess.Popen[bytes]:
        """Run `python -m module`, replacing any child named `name`. Its `stdin` is a pipe."""
        if previous := self.processes.pop(name, None):
            previous.kill()
            previous.communicate()
        log_descriptor = self._open_log(name)
        try:
            self.processes[name] = subprocess.Popen(
                [sys.executable, "-P", "-m", module, *arguments],
                bufsize=0,
                stdin=subprocess.PIPE,
                stdout=log_descriptor,
                stderr=log_descriptor,
                env=os.environ | TUNED_ENVIRONMENT,
                process_group=self._watchdog.pid,
            )
        finally:
            os.close(log_descriptor)
        return self.processes[name]

    def stop(self, timeout_s: float = 5.0) -> None:
        """Send SIGTERM to every child, and SIGKILL to those still running after `timeout_s`."""
        for process in self.processes.values():
            process.terminate()
            process.send_signal(signal.SIGCONT)
        deadline_s = time.monotonic() + timeout_s
        for process in self.processes.values():
            with suppress(subprocess.TimeoutExpired):
                process.wait(deadline_s - time.monotonic())
            process.kill()
            process.wait()

    def rotate_logs(self) -> None:
        """Move the content of each log above `MAX_LOG_BYTES` to `NAME.log.1`.

        The child keeps its descriptor, so a line that it writes during the move can be lost.
        """
        if self._log_directory is None:
            return
        for name in self.processes:
            path = self._log_directory / f"{name}.log"
            if path.exists() and path.stat().st_size > MAX_LOG_BYTES:
                with suppress(OSError):  # a full disk loses the content, and regains its space
                    shutil.copy(path, f"{path}.1")
                os.truncate(path, 0)

    def _open_log(self, name: str) -> int:
        if self._log_directory is None:
            return os.dup(sys.stderr.fileno())
        self._log_directory.mkdir(parents=True, exist_ok=True)
        path = self._log_directory / f"{name}.log"
        path.touch(0o600)
        for log_path in self._log_directory.glob(f"{name}.log*"):
            log_path.chmod(0o600)  # releases up to 0.4.0 let everyone read them
        return os.open(path, os.O_WRONLY | os.O_APPEND)
