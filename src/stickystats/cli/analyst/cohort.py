"""`stickystats cohort`, and the options that give a request its code sets and definitions."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import typer

from stickystats.cli.analyst.library import (
    DatasetOption,
    NameArgument,
    TitleOption,
    add_library_commands,
    print_versions,
)
from stickystats.cli.common.client_options import ConfigOption, open_client
from stickystats.cli.common.options import JsonOption
from stickystats.client.cohorts import EventOptions, merge_definitions, read_cohort

app = typer.Typer(no_args_is_help=True, help="Import, save and find cohorts. It costs no budget.")
add_library_commands(app, lambda client: client.cohorts)


@app.command("import")
def print_imported_cohort(
    definition_file: Annotated[
        typer.FileBinaryRead, typer.Argument(help="ATLAS JSON, or - for standard input.")
    ],
) -> None:
    """Print the `code_sets` and `define` of an ATLAS cohort definition, with no network."""
    print(json.dumps(read_cohort(definition_file.read()), indent=2))


@app.command("save")
def save_cohort(
    name: NameArgument,
    definition_file: Annotated[
        typer.FileBinaryRead,
        typer.Argument(help="ATLAS JSON, an import's output or a design; - is standard input."),
    ],
    dataset: DatasetOption,
    title: TitleOption,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Save a cohort, or a new version of one."""
    with open_client(config) as client:
        item = client.cohorts.save(name, definition_file.read(), dataset=dataset, title=title)
    print_versions([item], as_json)


@dataclass(frozen=True)
class DefinitionOptions:
    cohort_path: Annotated[
        Path | None,
        typer.Option("--cohort", help="Restrict to a cohort: ATLAS JSON, or an import's output."),
    ] = None
    saved_cohort: Annotated[
        str | None, typer.Option(metavar="NAME[@VERSION]", help="Restrict to a saved cohort.")
    ] = None
    saved_code_set: Annotated[
        list[str] | None,
        typer.Option(metavar="ALIAS=NAME[@VERSION]", help="Use a saved code set; repeatable."),
    ] = None
    definitions_path: Annotated[
        Path | None,
        typer.Option("--definitions", help="A JSON file with `code_sets` and `define`."),
    ] = None
    define: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME=EXPRESSION", help="Define events or a value; repeatable."),
    ] = None
    code_set: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME=CODE,...", help="Add codes to a code set; repeatable."),
    ] = None
    descendants: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME=CODE,...", help="As --code-set, with the codes' descendants."),
    ] = None

    def get_fields(self) -> EventOptions:
        code_sets: dict[str, dict[str, list[str]]] = {}
        for option, field, texts in (
            ("--code-set", "codes", self.code_set),
            ("--descendants", "descendants", self.descendants),
        ):
            for text in texts or ():
                name, codes = parse_named_list(option, text)
                code_sets.setdefault(name, {}).setdefault(field, []).extend(codes)
        merged = merge_definitions(
            read_cohort(self.definitions_path) if self.definitions_path else {},
            {"code_sets": code_sets},
            *[
                {"code_sets": dict([_split_name("--saved-code-set", text)])}
                for text in self.saved_code_set or ()
            ],
            *[{"define": dict([_split_name("--define", text)])} for text in self.define or ()],
        )
        return EventOptions(
            code_sets=merged.get("code_sets"),
            define=merged.get("define"),
            cohort=self.cohort_path,
            saved_cohort=self.saved_cohort,
        )


def parse_named_list(option: str, text: str) -> tuple[str, list[str]]:
    name, items = _split_name(option, text)
    return name, [item.strip() for item in items.split(",")]


def _split_name(option: str, text: str) -> tuple[str, str]:
    name, separator, value = text.partition("=")
    if not separator:
        raise typer.BadParameter(f"{option} must start with NAME=, got {text!r}")
    return name.strip(), value.strip()
