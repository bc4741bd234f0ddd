"""`stickystats backup`: an encrypted copy of a site or the coordinator."""

from pathlib import Path
from typing import Annotated

import typer

from stickystats.cli.common.confirmation import YesOption, confirm_action
from stickystats.cli.common.messages import escape_controls
from stickystats.cli.common.options import GroupDirectory, RemovedSitesOption
from stickystats.cli.operator.maintenance import OperatorConfigOption
from stickystats.cluster.backup import archives as backup
from stickystats.cluster.backup.takeover import allow_takeover
from stickystats.cluster.override import find_client_config
from stickystats.runtime.config import load_group_config

app = typer.Typer(help="Back up and restore a site or the coordinator.", no_args_is_help=True)

PassphraseFileOption = Annotated[
    Path | None,
    typer.Option(metavar="FILE", help="Read the passphrase from this file instead of a prompt."),
]

AUTHORITY_RISK = """\
An authority that was replaced since then would be trusted again, even if its key has leaked. If it
is this group's, answer no and pass --replace-authority. If it is the coordinator's and this is a
site, run `stickystats certificates trust-coordinator` before you start it."""
RESTORE_RISKS = {
    "site": """\
Its ledger lacks every charge since then. The site stops as soon as the coordinator shows that, and
`stickystats site restore` adds them. If the coordinator lost them too, nobody can: lower the budget
by what was spent. The backup has no patient rows, so publish each current snapshot again.
If you have run `stickystats site replace-keys` since then, the backup lacks the new keys: copy the
newest site.keys into the restored directory before you start it, or the site cannot serve.""",
    "coordinator": """\
It lacks every release, charge, quota use, roster and token change since then. Sites still enforce
their budgets, and the coordinator copies the lost datasets, schemas, charges and releases from
them. Run `stickystats network repair`, and repeat the roster changes that it lists.
Unused invitations are revoked.
The backup cannot know the tokens revoked since then, so every token is suspended, except an
administrator's in your client.toml (without one, run `stickystats cluster reset-token`). Reactivate
each with `stickystats analyst confirm`, or replace it with `stickystats analyst token`.""",
}


@app.command("create")
def create_backup(
    directory: GroupDirectory,
    file: Annotated[Path, typer.Argument(help="The backup to write.")],
    passphrase_file: PassphraseFileOption = None,
) -> None:
    """Write the keys, configuration and state of a running group to one encrypted file."""
    passphrase = _read_passphrase(passphrase_file, is_new=True)
    description = backup.create_backup(directory, file, passphrase)
    print(f"Saved {description.group} as of {description.time} in {file}.")


@app.command("verify")
def verify_backup(
    file: Annotated[Path, typer.Argument(help="The backup to read.")],
    passphrase_file: PassphraseFileOption = None,
) -> None:
    """Rehearse a restore offline, in temporary directories. The running group is not affected."""
    description, summary = backup.verify_backup(file, _read_passphrase(passphrase_file, False))
    print(f"{file} restores {description.group} as of {description.time}.")
    for line in summary:
        print(escape_controls(line))


@app.command("restore")
def restore_backup(
    file: Annotated[Path, typer.Argument(help="The backup to read.")],
    directory: Annotated[Path, typer.Argument(help="A new or empty directory.")],
    passphrase_file: PassphraseFileOption = None,
    config: OperatorConfigOption = None,
    removed_sites: RemovedSitesOption = None,
    replaces_authority: Annotated[
        bool,
        typer.Option(
            "--replace-authority", help="Create a new authority, and do not trust the backup's."
        ),
    ] = False,
    is_confirmed: YesOption = False,
) -> None:
    """Create a group's directory from a backup. Use it only if every replica is lost."""

    def confirm_restore(description: backup.Description) -> None:
        print(f"This is {description.group} as of {description.time}.")
        print(RESTORE_RISKS[description.role])
        for group, fingerprint in description.authorities.items():
            if not (replaces_authority and group == description.group):
                print(f"The backup trusts this authority of {group}: {fingerprint}")
        print(AUTHORITY_RISK)
        confirm_action("Continue with these authorities?", is_confirmed)
        if sites := [site for site in description.sites if site not in (removed_sites or ())]:
            print(f"By confirming, you let these sites connect: {', '.join(sites)}.")
            print("Name each site that you have removed since then with --removed-site.")
        confirm_action("Is every old replica stopped for good? Restore?", is_confirmed)

    passphrase = _read_passphrase(passphrase_file, is_new=False)
    config = config or find_client_config(directory)
    backup.restore_backup(
        file,
        directory,
        passphrase,
        confirm_restore,
        config,
        tuple(removed_sites or ()),
        replaces_authority,
    )
    if replaces_authority:
        print("The group has a new authority: announce it as docs/certificates.md describes.")
    print(f"Restored. Next: stickystats cluster up {directory}")


@app.command("take-over")
def take_over_group(directory: GroupDirectory, is_confirmed: YesOption = False) -> None:
    """Let a restored directory replace an original that is still connected."""
    group = load_group_config(directory).group
    print(f"Once {directory} starts, the original of {group} is revoked and disconnected.")
    print("The restored ledger lacks everything since the backup.")
    confirm_action("Replace the original?", is_confirmed)
    allow_takeover(directory)
    print(f"Next: stickystats cluster up {directory}")


def _read_passphrase(path: Path | None, is_new: bool) -> str:
    if path is not None:
        return path.read_text(encoding="utf-8").rstrip("\r\n")
    return str(typer.prompt("Passphrase", hide_input=True, confirmation_prompt=is_new))
