"""Chooses the credentials of a restored cluster, so that no revoked credential is valid again.

A backup cannot show what was revoked after it, so its credentials are never used. They come from
the operator's directory, which has every revocation, or else they are new. A directory counts only
if its tokens are the backup's, or have replaced them.
"""

from msgspec.structs import replace

from cellvpp.backup.layout import BackupDirectory
from cellvpp.deployment.certificates import AUTHORITY_NAME, create_authority
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.files import write_file_atomically
from cellvpp.deployment.provisioning import read_authority
from cellvpp.errors import InputError
from cellvpp.runtime.tokens import may_have_revoked_token, reset_tokens


def is_operator_directory(directory: ClusterDirectory, backup: BackupDirectory) -> bool:
    """Return whether `directory` is the operator's, of the cluster that `backup` was taken of."""
    return (
        directory.cluster_file.exists()
        and not directory.host_file.exists()
        and directory.load_config().cluster_id == backup.operator.load_config().cluster_id
    )


def create_credentials(restored: ClusterDirectory) -> None:
    """Replace the tokens and the certificate authority, which voids every earlier certificate."""
    config = restored.load_config()
    restored.save_tokens(reset_tokens(restored.load_tokens(), config.revoked_nodes))
    if config.tls:
        authority = create_authority(config.cluster_id)
        write_file_atomically(restored.get_key_file(AUTHORITY_NAME), authority)


def copy_credentials(operator: ClusterDirectory, restored: ClusterDirectory) -> None:
    """Replace the backup's hosts, revocations, tokens and authority with those of `operator`."""
    if change := _find_missing_change(operator, restored):
        raise InputError(
            f"--data-dir {operator.path} is older than the backup: it lacks {change}. Pass the "
            "current operator's directory, or omit --data-dir to issue new credentials"
        )
    config = operator.load_config()
    restored.save_config(
        replace(
            restored.load_config(),
            nodes=config.nodes,
            gateways=config.gateways,
            revoked_nodes=config.revoked_nodes,
        )
    )
    restored.save_tokens(operator.load_tokens())
    if config.tls:
        write_file_atomically(restored.get_key_file(AUTHORITY_NAME), read_authority(operator))


def _find_missing_change(operator: ClusterDirectory, backup: ClusterDirectory) -> str | None:
    """Return a host or a revocation that `backup` has and `operator` lacks, if there is one."""
    config, backup_config = operator.load_config(), backup.load_config()
    if len(config.nodes) < len(backup_config.nodes):
        return f"node {len(config.nodes)}"
    if len(config.gateways) < len(backup_config.gateways):
        return f"gateway {len(config.gateways)}"
    if node_ids := set(backup_config.revoked_nodes).difference(config.revoked_nodes):
        return f"the revocation of node {min(node_ids)}"
    for gateway, backup_gateway in zip(config.gateways, backup_config.gateways, strict=False):
        if gateway.certificate_generation < backup_gateway.certificate_generation:
            return f"a revocation of gateway {gateway.id}"
    if may_have_revoked_token(operator.load_tokens(), backup.load_tokens()):
        return "a revocation or rotation of tokens, or the new credentials of a restore"
    return None
