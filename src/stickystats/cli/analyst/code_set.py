"""`stickystats code-set`."""

from pathlib import Path
from typing import Annotated, Any

import msgspec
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

app = typer.Typer(no_args_is_help=True, help="Save and find named code sets. It costs no budget.")
add_library_commands(app, lambda client: client.code_sets)


@app.command("save")
def save_code_set(
    name: NameArgument,
    dataset: DatasetOption,
    column: Annotated[str, typer.Option(help="An event table, TABLE.COLUMN or a codes column.")],
    title: TitleOption,
    codes: Annotated[list[str] | None, typer.Option(metavar="CODE,...")] = None,
    descendants: Annotated[
        list[str] | None, typer.Option(metavar="CODE,...", help="Codes with their descendants.")
    ] = None,
    file: Annotated[Path | None, typer.Option(help="Instead: a code set as JSON.")] = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Save a code set, or a new version of one."""
    code_set: dict[str, Any] = {
        field: [code.strip() for code in ",".join(texts).split(",")]
        for field, texts in (("codes", codes), ("descendants", descendants))
        if texts
    }
    if bool(code_set) == bool(file):
        raise typer.BadParameter("give either --file, or --codes and --descendants")
    if file:
        try:
            code_set = msgspec.json.decode(file.read_text("utf-8-sig"), type=dict[str, Any])
        except msgspec.DecodeError as error:
            raise ValueError(f"{file} is not a JSON object: {error}") from None
    with open_client(config) as client:
        item = client.code_sets.save(name, code_set, dataset=dataset, column=column, title=title)
    print_versions([item], as_json)
