"""`stickystats vocabulary`: building and uploading the file that a dataset pins."""

from pathlib import Path
from typing import Annotated

import typer

from stickystats.cli.common.options import TimeoutOption
from stickystats.store.options import LoadOptions

_DEFAULTS = LoadOptions()

VocabularyOption = Annotated[
    Path | None,
    typer.Option("--vocabulary", metavar="FILE", help="Pin this output of `vocabulary build`."),
]

app = typer.Typer(help="Build or upload a vocabulary file.", no_args_is_help=True)


@app.command("build")
def build_file(
    path: Annotated[
        Path,
        typer.Argument(
            help="An unzipped Athena download, or a CSV file with system, code, name and parent."
        ),
    ],
    output: Annotated[Path, typer.Option(metavar="FILE", help="The file to write.")],
    encoding: Annotated[str, typer.Option(help="CSV text encoding.")] = _DEFAULTS.encoding,
    threads: Annotated[int, typer.Option(help="Worker threads.")] = _DEFAULTS.threads,
    memory_limit_mib: Annotated[
        int, typer.Option("--memory-limit", metavar="MIB", help="Memory for sorts and joins.")
    ] = 6144,
) -> None:
    """Build a vocabulary file. The same rows always give the same file and digest."""
    from stickystats.ingest.vocabulary.build import build_vocabulary

    options = LoadOptions(
        encoding=encoding, threads=threads, memory_limit_bytes=memory_limit_mib << 20
    )
    header = build_vocabulary(path, output, options)
    contents = header.contents
    print(f"Wrote {output}, with the digest {header.digest}.")
    for system in contents.first_indexes:
        print(f"  {system}: {contents.arrays[f'codes.{system}'].count:,} codes")
    print(f"  {contents.arrays['descendants'].count:,} pairs of ancestor and descendant")
    if path.is_dir() and not contents.has_mappings:
        print("  no table concept_relationship, so a code set with `mapped` will be refused")
    print("Next: pass it as --vocabulary to `cluster init` or `network create-dataset`.")


@app.command("upload")
def upload_file(
    directory: Annotated[Path, typer.Argument(help="The coordinator's directory.")],
    file: Annotated[Path, typer.Argument(help="An output of `vocabulary build`.")],
    timeout_s: TimeoutOption = 30.0,
) -> None:
    """Store a vocabulary on the coordinator again, after the loss of every copy."""
    from stickystats.cluster.network import OperatorClient

    print(f"Uploaded vocabulary {OperatorClient(directory, timeout_s).upload_vocabulary(file)}.")
