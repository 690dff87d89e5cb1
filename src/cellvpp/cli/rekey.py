"""`cellvpp rekey`: new certificates, and optionally new tokens."""

from typing import Annotated

import typer

from cellvpp.cli.host_options import OperatorPath, print_hosts
from cellvpp.runtime.cluster_directory import ClusterDirectory
from cellvpp.runtime.provisioning import list_host_names, renew_secrets


def run_command(
    operator_path: OperatorPath,
    replace_tokens: Annotated[
        bool, typer.Option("--tokens", help="Also replace the API tokens.")
    ] = False,
    revoked_node_ids: Annotated[
        list[int] | None,
        typer.Option("--revoke-node", help="Refuse this drained node. Implies --tokens."),
    ] = None,
    revoked_gateway_ids: Annotated[
        list[int] | None,
        typer.Option("--revoke-gateway", help="Refuse every earlier certificate of this gateway."),
    ] = None,
) -> None:
    """Renew every certificate, replace the tokens, or revoke a node or a gateway's key."""
    operator = ClusterDirectory(operator_path)
    renew_secrets(operator, replace_tokens, revoked_node_ids or (), revoked_gateway_ids or ())
    config = operator.load_config()
    typer.echo("Copy each of these directories over its host's:")
    print_hosts(config, list_host_names(config), operator_path)
    typer.echo("Next, on one host at a time, gateways first: systemctl restart cellvpp")
