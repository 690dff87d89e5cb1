"""`token` changes only the operator's directory."""

from cellvpp.deployment.provisioning import get_host_directory
from checks.harness.processes import run_cli
from tests.backup.support import create_operator


def test_token_commands_refuse_the_directory_of_a_host(tmp_path):
    operator = create_operator(tmp_path)
    assert (
        run_cli("token", "issue", "ann", "--permission", "read", "--data-dir", operator.path) == 0
    )
    host = get_host_directory(operator, "host-0")
    tokens = host.load_tokens()

    assert run_cli("token", "revoke", "ann", "--data-dir", host.path) == 2
    assert run_cli("token", "issue", "bob", "--permission", "read", "--data-dir", host.path) == 2
    assert host.load_tokens() == tokens
