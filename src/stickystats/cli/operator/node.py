"""`stickystats node`: one replica."""

import os
from pathlib import Path
from typing import Annotated

import typer

app = typer.Typer(help="Run one replica.", no_args_is_help=True)


@app.command("run")
def run_replica(config: Annotated[Path, typer.Argument(help="The replica's node.toml.")]) -> None:
    """Run one replica in the foreground, with logs on stderr, until SIGTERM or SIGINT."""
    from stickystats.cluster.node import get_node_command
    from stickystats.runtime.config import load_node_config

    load_node_config(config)  # Reports an invalid file as the other commands do.
    # A replica sets up its heap before its first import, so it needs a new interpreter.
    command = get_node_command(config)
    os.execv(command[0], command)
