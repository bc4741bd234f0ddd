"""`stickystats demo`."""

import contextlib
import io
import re
import signal
import sys
import tempfile
from pathlib import Path
from typing import Annotated

import typer

app = typer.Typer()


@app.command("demo")
def start_demo(
    sites: Annotated[int, typer.Option(min=1, help="The number of sites.")] = 3,
    rows: Annotated[str, typer.Option(help="MIN:MAX patients per site.")] = "50000:150000",
    directory: Annotated[
        Path | None, typer.Option(help="A new directory, kept on exit. Default: a temporary one.")
    ] = None,
    should_exit: Annotated[bool, typer.Option("--exit", help="Stop after the tour.")] = False,
) -> None:
    """Start a small replicated network on synthetic data, and run until Ctrl-C."""
    from stickystats.cli.demo_network import run_demo

    match = re.fullmatch(r"([0-9]+):([0-9]+)", rows)
    if not match or int(match[1]) > int(match[2]):
        raise ValueError(f"--rows must be MIN:MAX with MIN <= MAX, got {rows!r}")
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt), contextlib.ExitStack() as cleanup:
        if directory is None:
            directory = Path(
                cleanup.enter_context(tempfile.TemporaryDirectory(prefix="stickystats-demo-"))
            )
        run_demo(directory.absolute(), sites, (int(match[1]), int(match[2])), not should_exit)
    print("\nStopped the demo network.")
