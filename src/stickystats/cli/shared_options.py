"""Groups of options that several of the analyst's commands share."""

import functools
import inspect
import re
import sys
from collections.abc import Callable
from dataclasses import dataclass, is_dataclass
from pathlib import Path
from typing import Annotated, Any

import typer

from stickystats.cli.client_options import ConfigOption, JsonOption, open_client
from stickystats.cli.output import print_release
from stickystats.client.errors import import_optional
from stickystats.client.release import Release
from stickystats.client.tables import Table

ReleaseArgument = Annotated[
    str, typer.Argument(metavar="RELEASE", help="A release's id, or the path of a saved document.")
]
SitesOption = Annotated[bool, typer.Option("--sites", help="Show every site's values too.")]


def expand_option_groups(command: Callable[..., None]) -> Callable[..., None]:
    """Present each dataclass parameter of `command` to Typer as one option per field."""
    parameters: list[inspect.Parameter] = []
    groups: dict[str, Any] = {}
    for name, parameter in inspect.signature(command).parameters.items():
        if isinstance(parameter.annotation, type) and is_dataclass(parameter.annotation):
            groups[name] = parameter.annotation
            parameters += inspect.signature(parameter.annotation).parameters.values()
        else:
            parameters.append(parameter)

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        for name, group in groups.items():
            fields = {field: arguments.pop(field) for field in group.__dataclass_fields__}
            arguments[name] = group(**fields)
        command(**arguments)

    run_command.__signature__ = inspect.Signature(  # type: ignore[attr-defined]
        [parameter.replace(kind=inspect.Parameter.KEYWORD_ONLY) for parameter in parameters]
    )
    run_command.__annotations__ = {item.name: item.annotation for item in parameters}
    return run_command


@dataclass(frozen=True)
class Connection:
    timeout_s: Annotated[
        float | None, typer.Option("--timeout", min=0, help="Seconds to wait; default: no limit.")
    ] = None
    config: ConfigOption = None

    def read_release(self, id_or_path: str) -> Release:
        """Fetch a release by its id, or read a saved document without a network."""
        if not is_release_id(id_or_path):
            return Release.load(id_or_path)
        with open_client(self.config, self.timeout_s) as client:
            return client.get_release(id_or_path)


def is_release_id(text: str) -> bool:
    return re.fullmatch("[0-9a-fA-F]{64}", text) is not None


@dataclass(frozen=True)
class Output:
    as_json: JsonOption = False
    as_csv: Annotated[bool, typer.Option("--csv", help="Print CSV.")] = False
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
            import_optional("matplotlib").use("agg")

    def write_release(self, release: Release, include_sites: bool) -> None:
        if self.as_json:
            sys.stdout.buffer.write(release.document)
        elif self.as_csv:
            release.to_table(include_sites=True).write_csv(sys.stdout)
        else:
            print_release(release, include_sites)
        if self.plot_path is not None:
            release.plot(per_site=include_sites or None).savefig(self.plot_path)

    def write_table(self, table: Table) -> None:
        if self.as_json:
            print(table.to_json().decode())
        elif self.as_csv:
            table.write_csv(sys.stdout)
            print(table.interval_note, file=sys.stderr)
        else:
            print(table)
        if self.plot_path is not None:
            table.plot().savefig(self.plot_path)
