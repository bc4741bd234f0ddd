"""`stickystats certificates`: the certificates and the authority of one group."""

from pathlib import Path
from typing import Annotated

import typer

from stickystats.cli.common.confirmation import YesOption, confirm_action
from stickystats.cli.common.options import GroupDirectory, SiteDirectory
from stickystats.cli.common.output import print_table
from stickystats.cli.operator.maintenance import print_revocation_failures
from stickystats.cluster.certificates import authority, credentials
from stickystats.cluster.monitoring.status import list_local_nodes
from stickystats.cluster.node import get_node_pid
from stickystats.cluster.restart import restart_replicas
from stickystats.runtime.config import load_group_config
from stickystats.runtime.net.certificates import get_expiry, get_fingerprint, get_serial

app = typer.Typer(help="Manage a group's certificates and authority.", no_args_is_help=True)


@app.command("list")
def list_certificates(directory: GroupDirectory) -> None:
    """Show the certificates in the directory. `cluster status` shows those in use."""
    rows = []
    for leaf in credentials.list_leaves(directory):
        pem = leaf.certificate_file.read_bytes()
        expiry, serial = f"{get_expiry(pem):%Y-%m-%d}", f"{get_serial(pem):x}"
        rows.append([leaf.holder, leaf.certificate_file.name, expiry, serial])
    print_table(["holder", "file", "valid until", "serial"], rows, text_count=4)


@app.command("renew")
def renew_certificates(directory: GroupDirectory) -> None:
    """Issue new keys and certificates. The old ones stay valid until they expire."""
    leaves = credentials.renew_certificates(directory)
    print("Renewed these files; copy them to the machines that use them:")
    _print_files(leaves)
    print(f"Then: stickystats cluster restart {directory}")


@app.command("revoke")
def revoke_certificates(
    directory: GroupDirectory,
    holder: Annotated[str, typer.Argument(help="A replica's name, or admin.")],
) -> None:
    """Revoke every certificate that the holder has had, and issue it a new one."""
    leaves = credentials.renew_certificates(directory, holder)
    is_local = any(
        node.name == holder and get_node_pid(node.config_path)
        for node in list_local_nodes(directory)
    )
    try:
        # First, because no command can reach the replica once its certificate is revoked.
        if is_local:
            restart_replicas(directory, holder, allows_downtime=True)
    finally:
        print_revocation_failures(credentials.revoke_superseded(directory, holder))
    print(f"Revoked the earlier certificates of {holder}, and renewed these files:")
    _print_files(leaves)
    if holder != "admin" and not is_local:
        print(f"Copy them to the machine of {holder}, and start it again.")


@app.command("replace-authority")
def replace_authority(directory: GroupDirectory) -> None:
    """Create a new authority for the group. The old one stays trusted until `drop-authority`."""
    _print_authority_steps(directory, authority.add_authority(directory))
    print(f"Copy {directory / 'authority.key'} to every other machine that runs commands.")
    print(f"Once both sides trust it: stickystats certificates renew {directory}")


@app.command("drop-authority")
def drop_authority(directory: GroupDirectory) -> None:
    """Stop trusting the authority that `replace-authority` replaced, and all its certificates."""
    _print_authority_steps(directory, authority.drop_old_authorities(directory))
    print("Make a new backup: restoring an earlier one would trust the old authority again.")


@app.command("trust-coordinator")
def trust_coordinator(
    site_directory: SiteDirectory,
    file: Annotated[Path, typer.Argument(help="The coordinator's authority.pem.")],
    is_confirmed: YesOption = False,
) -> None:
    """Make a site trust exactly the coordinator's authorities in FILE."""
    authorities = authority.read_coordinator_authorities(file)
    print(f"Coordinator fingerprint: {get_fingerprint(authorities)}")
    confirm_action("Has the operator confirmed this over another channel?", is_confirmed)
    paths = authority.set_coordinator_authorities(site_directory, authorities)
    print("Replaced this; copy it to the machine of each replica:", *paths, sep="\n  ")
    print(f"Then: stickystats cluster restart {site_directory}")


def _print_files(leaves: list[credentials.Leaf]) -> None:
    print(*(f"  {leaf.certificate_file}\n  {leaf.key_file}" for leaf in leaves), sep="\n")


def _print_authority_steps(directory: Path, path: Path) -> None:
    print(f"Authority fingerprint: {get_fingerprint(path.read_bytes())}")
    print(f"Copy {path} to the machine of each replica.")
    print(f"Then: stickystats cluster restart {directory}")
    if load_group_config(directory).role == "site":
        print(f"Send the operator the file from: stickystats site export-keys {directory} FILE")
    else:
        print("Send it to each steward, for `certificates trust-coordinator`, and to the analysts.")
