"""`stickystats node`: one replica."""

from pathlib import Path
from typing import Annotated

import typer

app = typer.Typer(help="Run one replica.", no_args_is_help=True)


@app.command("run")
def run_replica(config: Annotated[Path, typer.Argument(help="The replica's node.toml.")]) -> None:
    """Run one replica in the foreground, with logs on stderr, until SIGTERM or SIGINT."""
    from stickystats.cluster.node import run_node

    raise typer.Exit(run_node(config))
