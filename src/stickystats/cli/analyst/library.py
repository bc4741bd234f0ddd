"""The commands that `stickystats cohort` and `stickystats code-set` share."""

from collections.abc import Callable, Sequence
from typing import Annotated

import typer

from stickystats.cli.common.client_options import ConfigOption, open_client
from stickystats.cli.common.options import JsonOption
from stickystats.cli.common.output import print_json, print_table
from stickystats.client.client import Client
from stickystats.client.library import CodeSets, Cohorts
from stickystats.protocol.library import ItemVersion

NameArgument = Annotated[str, typer.Argument(help="Lower-case letters, digits, - and _.")]
DatasetOption = Annotated[str, typer.Option(help="The dataset that it is checked against.")]
TitleOption = Annotated[str, typer.Option(help="What colleagues see in the list.")]


def print_versions(items: Sequence[ItemVersion], as_json: bool) -> None:
    if as_json:
        return print_json({"items": items})
    header = ["name", "title", "dataset", "author", "saved"]
    rows = [
        (item.reference, item.title, item.dataset, item.author, item.saved_at) for item in items
    ]
    print_table(header, rows, text_count=len(header))


def add_library_commands(
    app: typer.Typer, get_collection: Callable[[Client], Cohorts | CodeSets]
) -> None:
    @app.command("list")
    def list_items(
        words: Annotated[list[str] | None, typer.Argument(help="Of name, title or author.")] = None,
        dataset: Annotated[str, typer.Option(help="Only those saved for this dataset.")] = "",
        as_json: JsonOption = False,
        config: ConfigOption = None,
    ) -> None:
        """List the latest version of each saved name."""
        with open_client(config) as client:
            items = get_collection(client).search(" ".join(words or ()), dataset=dataset)
        print_versions(items, as_json)

    @app.command("show")
    def print_item(
        reference: Annotated[str, typer.Argument(metavar="NAME[@VERSION]")],
        config: ConfigOption = None,
    ) -> None:
        """Print a saved version as JSON."""
        with open_client(config) as client:
            print_json(get_collection(client).get(reference))

    @app.command("history")
    def list_versions(
        name: NameArgument, as_json: JsonOption = False, config: ConfigOption = None
    ) -> None:
        """List every version of a name."""
        with open_client(config) as client:
            print_versions(get_collection(client).list_versions(name), as_json)

    @app.command("withdraw")
    def withdraw_item(name: NameArgument, config: ConfigOption = None) -> None:
        """Remove a name from the list. Each NAME@VERSION keeps working."""
        with open_client(config) as client:
            get_collection(client).withdraw(name)
        print(f"Withdrew {name}.")
