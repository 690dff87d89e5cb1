"""`cellvpp rekey`: new certificates, and optionally new tokens."""

from datetime import timedelta
from typing import Annotated, Final

import typer

from cellvpp.cli.host_options import OperatorPath, print_hosts
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.provisioning import list_host_names, renew_secrets
from cellvpp.errors import InputError

DEFAULT_OVERLAP_S: Final = 86_400
MAX_OVERLAP_S: Final = 90 * 86_400


def run_command(
    operator_path: OperatorPath,
    replace_tokens: Annotated[
        bool, typer.Option("--tokens", help="Also replace the API tokens.")
    ] = False,
    revoked_node_ids: Annotated[
        list[int] | None,
        typer.Option("--revoke-node", help="Refuse this node. Implies --tokens."),
    ] = None,
    revoked_gateway_ids: Annotated[
        list[int] | None,
        typer.Option("--revoke-gateway", help="Refuse every earlier certificate of this gateway."),
    ] = None,
    overlap_s: Annotated[
        int | None,
        typer.Option(
            min=0,
            max=MAX_OVERLAP_S,
            help="How long the old tokens stay valid. Default: a day, or 0 with --revoke-node.",
        ),
    ] = None,
) -> None:
    """Renew every certificate, replace the tokens, or revoke a node or a gateway's key."""
    if revoked_node_ids:  # a revoked node knows the old tokens
        overlap = timedelta(seconds=overlap_s or 0)
    elif replace_tokens:
        overlap = timedelta(seconds=DEFAULT_OVERLAP_S if overlap_s is None else overlap_s)
    elif overlap_s is None:
        overlap = None
    else:
        raise InputError("--overlap-s requires --tokens or --revoke-node")
    operator = ClusterDirectory(operator_path)
    renew_secrets(operator, overlap, revoked_node_ids or (), revoked_gateway_ids or ())
    config, tokens = operator.load_config(), operator.load_tokens()
    typer.echo("Copy each of these directories over its host's:")
    print_hosts(config, list_host_names(config), operator_path)
    if overlap:
        expires_at = tokens.previous[0].expires_at
        typer.echo(
            "After the restarts, give each desk its new token. "
            f"The old tokens expire at {expires_at:%Y-%m-%dT%H:%M:%SZ}."
        )
    elif overlap is not None:
        typer.echo(
            "A restarted node refuses the old tokens. Give each desk its new token, URLs and "
            "ca.pem after the first node's restart, and before the last."
        )
    if overlap is not None and (names := [person.name for person in tokens.previous[0].people]):
        typer.echo(f"Personal tokens end with the old ones. Issue new ones to: {', '.join(names)}")
    typer.echo("Next, on one host at a time, gateways first: systemctl restart cellvpp")
