"""`stickystats schema`: proposing a schema from source files."""

import sys
from typing import Annotated

import msgspec
import typer

from stickystats.cli.common.messages import print_warning
from stickystats.cli.steward.load_options import SourcePaths, add_draft_options
from stickystats.store.options import LoadOptions

app = typer.Typer(help="Draft a dataset's schema or a query's inputs.", no_args_is_help=True)


@app.command("draft")
@add_draft_options
def draft_schema(
    options: LoadOptions,
    sources: SourcePaths = None,
    dataset: Annotated[str, typer.Option(metavar="NAME", help="The dataset's name.")] = "patients",
    key: Annotated[
        str | None, typer.Option(metavar="COLUMN", help="The column that identifies a person.")
    ] = None,
    uses_inputs: Annotated[
        bool,
        typer.Option(
            "--inputs",
            help="Print the declarations of a query's input tables instead. With `--sql QUERY "
            "--inputs FILE.toml`, print the schema of that query's result.",
        ),
    ] = False,
) -> None:
    """Print a schema to edit. Its bounds and category values become public."""
    from stickystats.ingest.draft import events, inputs, schema

    sources = sources or []
    inputs_file = next((path for path in sources if path.suffix.lower() == ".toml"), None)
    if uses_inputs and inputs_file is None:
        inputs_draft = inputs.draft_inputs(sources, options)
        _print_draft(inputs_draft.text, inputs_draft.warnings)
        return
    if uses_inputs:
        options = msgspec.structs.replace(options, inputs_file=inputs_file)
        sources = [path for path in sources if path != inputs_file]
    if options.event_paths:
        draft = events.draft_event_schema(sources, options, dataset, key)
    else:
        draft = schema.draft_schema(sources, options, dataset=dataset, key=key)
    _print_draft(draft.text, draft.warnings)
    if draft.null_flags:
        print(f"note: load these sources with {draft.null_flags}", file=sys.stderr)
    print(
        "note: a schema is public. Its bounds and category values come from your rows; "
        "review them before you share it.",
        file=sys.stderr,
    )


@app.command("omop")
def print_omop_schema() -> None:
    """Print the schema that `site publish --omop` loads and ATLAS definitions read."""
    import tomli_w

    from stickystats.atlas.omop import build_omop_document

    print(tomli_w.dumps(build_omop_document()), end="")


def _print_draft(text: str, warnings: list[str]) -> None:
    sys.stdout.buffer.write(text.encode())  # TOML is UTF-8 in every locale.
    for warning in warnings:
        print_warning(warning)
