"""Groups of options that several of the analyst's commands share."""

import re
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import typer

from stickystats.cli.analyst.request_file import (
    decode_request_file,
    fetch_saved_release,
    is_request,
)
from stickystats.cli.common.client_options import ConfigOption, open_client
from stickystats.cli.common.messages import escape_controls, print_warning
from stickystats.cli.common.options import CsvOption, JsonOption
from stickystats.cli.common.output import print_release
from stickystats.client.errors import import_optional
from stickystats.client.release import Release
from stickystats.client.tables import Table
from stickystats.protocol.totals import FULL_VIEW, TOTALS_VIEW

ReleaseArgument = Annotated[
    str,
    typer.Argument(
        metavar="RELEASE", help="A release's id, or the path of its document or request."
    ),
]
SitesOption = Annotated[bool, typer.Option("--sites", help="Show every site's values too.")]


@dataclass(frozen=True)
class Connection:
    timeout_s: Annotated[
        float | None, typer.Option("--timeout", min=0, help="Seconds to wait; default: no limit.")
    ] = None
    config: ConfigOption = None

    def read_release(self, id_or_path: str, view: str = FULL_VIEW) -> Release:
        """Fetch a release by its id or by its request, or read a document without a network."""
        request = None
        if not is_release_id(id_or_path):
            if not is_request(content := Path(id_or_path).read_bytes()):
                return Release(content)
            request = decode_request_file(content)
        with open_client(self.config, self.timeout_s) as client:
            client.view = view
            if request is not None:
                return fetch_saved_release(client, request)
            return client.get_release(id_or_path)


def _write_csv(table: Table) -> None:
    table.write_csv(sys.stdout)
    for line in filter(None, [table.subset, *table.legend]):
        print(escape_controls(line), file=sys.stderr)


def is_release_id(text: str) -> bool:
    return re.fullmatch("[0-9a-fA-F]{64}", text) is not None


@dataclass(frozen=True)
class Output:
    as_json: JsonOption = False
    as_csv: CsvOption = False
    plot_path: Annotated[
        Path | None,
        typer.Option("--plot", dir_okay=False, help="Also write a .png, .svg or .pdf figure."),
    ] = None

    def __post_init__(self) -> None:
        """Runs before the request, so that a usage error costs no budget."""
        if self.as_json and self.as_csv:
            raise typer.BadParameter("--json and --csv exclude each other")
        if self.plot_path is not None:
            if self.plot_path.suffix.lower() not in (".png", ".svg", ".pdf"):
                raise typer.BadParameter("--plot must end in .png, .svg or .pdf")
            if not self.plot_path.parent.is_dir():
                raise typer.BadParameter(f"--plot: {self.plot_path.parent} is not a directory")
            import_optional("matplotlib").use("agg")

    def select_view(self, include_sites: bool) -> str:
        """Return the smallest view that has all that `write_release` reads."""
        needs_sites = include_sites or self.as_json or self.as_csv or self.plot_path is not None
        return FULL_VIEW if needs_sites else TOTALS_VIEW

    def write_release(self, release: Release, include_sites: bool) -> None:
        if self.as_json:
            sys.stdout.buffer.write(release.document)
        elif self.as_csv:
            _write_csv(release.to_table(include_sites=release.output == "sites"))
        else:
            print_release(release, include_sites)
        if release.missing_sites and (self.as_json or self.as_csv):
            print_warning(f"missing sites: {', '.join(release.missing_sites)}")
        for warning in release.warnings:
            print_warning(warning)
        if self.plot_path is not None:
            release.plot(per_site=include_sites or None).savefig(self.plot_path)

    def write_table(self, table: Table) -> None:
        if self.as_json:
            print(table.to_json().decode())
        elif self.as_csv:
            _write_csv(table)
            print(table.interval_note, file=sys.stderr)
        else:
            print(table)
        if self.plot_path is not None:
            table.plot().savefig(self.plot_path)
