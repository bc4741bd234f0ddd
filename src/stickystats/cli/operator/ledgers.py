"""`site restore`, `cluster reconcile` and `network repair`: the ledgers against each other."""

from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from stickystats.cli.common.confirmation import YesOption, confirm_action
from stickystats.cli.common.messages import needs_traceback, print_warning
from stickystats.cli.common.options import DatasetOption, SiteDirectory, TimeoutOption
from stickystats.client.columns import format_value
from stickystats.filesystem.errors import format_error

if TYPE_CHECKING:
    from stickystats.protocol.repair_messages import RepairReport

site_app = typer.Typer()
cluster_app = typer.Typer()
network_app = typer.Typer()

MAX_LISTED_DRAWS = 10


@site_app.command("restore")
def restore_ledger(
    site_directory: SiteDirectory,
    is_confirmed: YesOption = False,
    timeout_s: TimeoutOption = 30.0,
) -> None:
    """After a rollback or loss of the whole site: show what its ledger lacks, and restore it."""
    from stickystats.steward.client import StewardClient
    from stickystats.steward.reconciliation import compare_ledgers
    from stickystats.steward.repair import repair_coordinator
    from stickystats.steward.restore import RestorePlan

    with (
        StewardClient(site_directory, timeout_s, warns_of_rollback=False) as client,
        ExitStack() as cleanup,
    ):
        lost_events = client.report_lost_events()
        comparison = cleanup.enter_context(compare_ledgers(client))
        plan = RestorePlan(comparison, lost_events)
        if not plan.changes:
            print(f"{client.site_name} lacks nothing that the coordinator has recorded.")
            return _print_problems(comparison.local.problems)
        print(f"From the coordinator's history, {client.site_name} will:")
        print(*(f"  {format_value(change)}" for change in plan.changes), sep="\n")
        confirm_action("Restore?", is_confirmed)
        problems = plan.apply(client)
        client.delete_event_copies(lost_events)
        # Only a rollback of the coordinator leaves it without a site's charge.
        if comparison.sum_differences("site"):
            repair_coordinator(client)
    print(f"Restored {client.site_name}.")
    _print_problems(problems)
    print(f"`stickystats cluster status {site_directory}` names every snapshot to publish again.")


def _print_problems(problems: list[str]) -> None:
    print(
        "Repeat any change that the coordinator had not confirmed before a rollback, unless its "
        "command ran in this directory and the directory is intact."
    )
    for problem in problems:
        print(f"Next: {format_value(problem)}.")


def confirm_retirement(
    site_directory: Path,
    dataset: str,
    is_retired: Callable[[str], bool],
    is_confirmed: bool,
    timeout_s: float,
) -> None:
    """Ask if a saved release waits for a snapshot that the command retires."""
    from stickystats.site.server.steward.history_server import GetLocalState
    from stickystats.steward.client import StewardClient

    with StewardClient(site_directory, timeout_s, warns_of_rollback=False) as client:
        local = client.call_leader(GetLocalState())
    if local.missing_position is not None:
        print_warning(
            "the site's ledger was rolled back, and a saved release may need these rows. Retiring "
            "refuses it, and the sites keep their charges. Unless the rows are gone or withdrawn, "
            "run `stickystats site restore` first"
        )
        confirm_action("Retire anyway?", is_confirmed)
    elif local.is_ledger_unchecked:
        print_warning(
            "the coordinator has not checked the site's ledger since its reboot or restore. If it "
            "was rolled back, a saved release may need these rows. Retiring refuses it, and the "
            "sites keep their charges"
        )
        confirm_action("Retire anyway?", is_confirmed)
    elif snapshots := ", ".join(filter(is_retired, local.awaited_snapshots.get(dataset, []))):
        print_warning(
            f"a rollback lost the draws of saved releases, which wait for the rows of {snapshots}. "
            "Retiring refuses them, and the sites keep their charges. Unless those rows are gone "
            "or withdrawn, publish them again first"
        )
        confirm_action("Retire anyway?", is_confirmed)


@site_app.command("account")
def account_for_lost_time(
    site_directory: SiteDirectory,
    dataset: DatasetOption,
    spent: Annotated[
        str,
        typer.Option(
            metavar="UNIT=AMOUNT", help="The most that can have been spent in the lost time."
        ),
    ],
    lost_snapshots: Annotated[
        list[str] | None,
        typer.Option(
            "--lost-snapshot", metavar="ID", help="An id published in that time. Repeatable."
        ),
    ] = None,
    timeout_s: TimeoutOption = 30.0,
) -> None:
    """After restoring both the site and the coordinator: state what neither has recorded."""
    from stickystats.cli.steward.coordinator_timeout import tolerate_coordinator_timeout
    from stickystats.steward.accounting import AccountResult, account_for_lost_time

    def print_result(result: AccountResult) -> None:
        if result.is_repeat:
            print(
                f"{dataset} already has an account, so --spent is ignored and its budget is "
                "unchanged; `site budget --set` lowers it."
            )
        else:
            print(f"Took {spent} off the budget of {dataset}, and off any total that is set later.")
        for name in result.bound_snapshots:
            print(
                f"Snapshot {name} is bound in this ledger and was not retired. If it was bound "
                "after the restore, publish a new id and run `site retire` for this one."
            )

    with tolerate_coordinator_timeout():
        account_for_lost_time(
            site_directory, dataset, spent, lost_snapshots or (), timeout_s, print_result
        )
    print(
        "Repeat the lost time's retirements, withdrawals of consent, "
        "and changes of policy and budget."
    )


@cluster_app.command("reconcile")
def reconcile_ledgers(
    directory: Annotated[Path, typer.Argument(help="The cluster's directory, or one site's.")],
    repairs: Annotated[
        bool, typer.Option("--repair", help="Add to the coordinator what only a site has charged.")
    ] = False,
    timeout_s: TimeoutOption = 30.0,
) -> None:
    """Compare each site's ledger with the coordinator's, draw by draw.

    Exit 1 on a difference, or if --repair leaves part of a site's history unrecovered.
    """
    from stickystats.cli.common.processes import run_concurrently
    from stickystats.cluster.discovery import find_config_files
    from stickystats.filesystem.presence import is_present
    from stickystats.runtime.config import GROUP_CONFIG_NAME, load_group_config

    paths = [directory / GROUP_CONFIG_NAME]
    if not is_present(paths[0]):
        paths = find_config_files(directory, GROUP_CONFIG_NAME, max_depth=1)
    sites = sorted(path.parent for path in paths if load_group_config(path.parent).role == "site")
    if not sites:
        raise ValueError(
            f"{directory} is neither a site's directory nor contains one; only a site can read "
            "both ledgers, so each steward runs this command"
        )
    results = run_concurrently(partial(_report_site, repairs=repairs, timeout_s=timeout_s), sites)
    if failure_count := results.count(False):
        raise ValueError(f"{failure_count} of {len(sites)} sites do not agree with the coordinator")


@network_app.command("repair")
def repair_network(
    directory: Annotated[Path, typer.Argument(help="The coordinator's directory.")],
    timeout_s: TimeoutOption = 30.0,
) -> None:
    """Copy from every site what the coordinator lacks, and list the changes to repeat.

    Exit 1 if part of a site's history stays unrecovered.
    """
    from stickystats.cluster.network import OperatorClient

    if not _print_report(OperatorClient(directory, timeout_s).repair_history()):
        raise ValueError("the repair is incomplete")
    print("The coordinator has every charge and document that the sites can return.")


def _print_report(report: "RepairReport", prefix: str = "") -> bool:
    """Return whether `report` has no problem."""
    for problem in report.problems:
        print(f"{prefix}{format_value(problem)}; then repair again")
    for notice in report.notices:
        print(f"{prefix}note: {format_value(notice)}")
    return not report.problems


def _report_site(site_directory: Path, repairs: bool, timeout_s: float) -> bool:
    try:
        return _reconcile_site(site_directory, repairs, timeout_s)
    except Exception as error:
        print(f"{site_directory.name}: not compared: {format_value(format_error(error))}")
        if needs_traceback(error):
            raise
        return False


def _reconcile_site(site_directory: Path, repairs: bool, timeout_s: float) -> bool:
    from itertools import islice

    from stickystats.privacy.amounts import format_amount
    from stickystats.steward.client import StewardClient
    from stickystats.steward.reconciliation import Source, compare_ledgers
    from stickystats.steward.repair import repair_coordinator

    is_recovered = True
    if repairs:
        with StewardClient(site_directory, timeout_s, warns_of_rollback=False) as client:
            is_recovered = _print_report(repair_coordinator(client), f"{client.site_name}: ")
    remedies: dict[Source, str] = {
        "coordinator": "`site restore` adds them to the site",
        "site": "`--repair` adds them to the coordinator",
    }
    with (
        StewardClient(site_directory, timeout_s) as client,
        compare_ledgers(client, omits_definitions=True) as comparison,
    ):
        name, is_equal = client.site_name, comparison.local.missing_position is None
        print(f"{name}: {comparison.agreed_count:,} draws agree")
        for source, remedy in remedies.items():
            for dataset, (draw_count, cost) in comparison.sum_differences(source).items():
                is_equal = False
                amount = f"{comparison.get_unit(dataset)} {format_amount(cost)}"
                print(
                    f"{name}: {draw_count:,} draws of {format_value(dataset)}, {amount}, "
                    f"are charged only at the {source}; {remedy}"
                )
            for draw in islice(comparison.iterate_differences(source), MAX_LISTED_DRAWS):
                line = f"  {draw.draw_id.hex()}  {draw.dataset}  {draw.snapshot!r}  {draw.cost}"
                print(format_value(line))
    return is_equal and is_recovered
