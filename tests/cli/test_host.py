"""`cellvpp host` keeps its other processes running, whatever happens to one."""

import errno
from unittest.mock import Mock

import pytest

from cellvpp.cli import host
from cellvpp.runtime.transport.handshake import Peer


class FakeSupervisor:
    """Each start of node 1 has the next of `results`: an error, an exit status, or None."""

    def __init__(self, results):
        self.processes, self.started_names, self.stop = {}, [], Mock()
        self._results = iter(results)

    def start(self, name, *_):
        self.processes.pop(name, None)
        self.started_names.append(name)
        result = next(self._results) if name == "node-1" else None
        if isinstance(result, OSError):
            raise result
        self.processes[name] = Mock(poll=lambda: result)


@pytest.mark.parametrize("failure", [2, OSError(errno.ENOMEM, "Cannot allocate memory")])
def test_process_that_cannot_start_is_retried_beside_the_others(tmp_path, monkeypatch, failure):
    supervisor = FakeSupervisor([failure, failure, None])
    monkeypatch.setattr(
        host, "time", Mock(**{"sleep.side_effect": [*[None] * 5, KeyboardInterrupt]})
    )

    with pytest.raises(KeyboardInterrupt):
        host._supervise_processes(
            supervisor, Mock(path=tmp_path), [Peer("node", 0), Peer("node", 1)]
        )

    assert supervisor.started_names == ["node-0", "node-1", "node-1", "node-1"]
    supervisor.stop.assert_not_called()
