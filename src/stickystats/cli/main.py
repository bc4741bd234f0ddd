"""The `stickystats` command. Only the modules that the command line needs are imported."""

import gc
import io
import os
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from importlib import import_module
from typing import Annotated, Any

import typer
from typer.core import TyperCommand, TyperOption

from stickystats.cli.common.messages import needs_traceback, print_error
from stickystats.filesystem.errors import format_error

# Each module exports a Typer `app`. These become command groups, by name.
COMMAND_MODULES = {
    "cluster": "operator.cluster",
    "network": "operator.network",
    "node": "operator.node",
    "site": "steward.site",
    "schema": "steward.schema",
    "vocabulary": "operator.vocabulary",
    "backup": "operator.backup",
    "certificates": "operator.certificates",
    "analyst": "operator.analysts",
    "sign-on": "operator.sign_on",
    "derive": "analyst.derive",
    "cohort": "analyst.cohort",
    "code-set": "analyst.code_set",
}
# The commands of these modules are at the top level.
TOP_LEVEL_MODULES = (
    "analyst.requests",
    "analyst.releases",
    "analyst.datasets",
    "analyst.codes",
    "analyst.login",
    "demo",
)
CLIENT_MODULES = (
    "analyst.requests",
    "analyst.releases",
    "analyst.datasets",
    "analyst.derive",
    "analyst.cohort",
    "analyst.code_set",
    "operator.analysts",
)


class _StrictCommand(TyperCommand):
    """Refuses a repeated option that takes one value. The parser would keep only the last."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        _, _, parameters = self.make_parser(ctx).parse_args(list(args))
        for option, count in Counter(parameters).items():
            is_repeated = count > 1 and isinstance(option, TyperOption) and not option.is_flag
            if is_repeated and not option.multiple:
                ctx.fail(f"{option.opts[0]} takes one value, and was given {count} times")
        return super().parse_args(ctx, args)


def _import_app(module_name: str) -> typer.Typer:
    app: typer.Typer = import_module(f"stickystats.cli.{module_name}").app
    if module_name in CLIENT_MODULES:
        for command in app.registered_commands:
            command.cls = _StrictCommand
    return app


def create_app(command: str | None = None) -> typer.Typer:
    """Return the application, without the modules that `command` does not need."""
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    app.callback()(_handle_global_options)
    if command == "--version":
        return app
    if command not in COMMAND_MODULES:
        for module_name in TOP_LEVEL_MODULES:
            module_app = _import_app(module_name)
            app.add_typer(module_app)
            if command and any(item.name == command for item in module_app.registered_commands):
                return app
    for name, module_name in COMMAND_MODULES.items():
        if command == name or command not in COMMAND_MODULES:
            app.add_typer(_import_app(module_name), name=name)
    return app


def main() -> None:
    """Run a command. An expected failure prints one line and exits with status 1."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # No command uses BLAS; skip its threads.
    try:
        with _buffer_output():
            create_app(sys.argv[1] if len(sys.argv) > 1 else None)(prog_name="stickystats")
    except Exception as error:
        if needs_traceback(error):
            raise
        print_error(format_error(error))
        sys.exit(1)
    finally:
        gc.freeze()  # Collecting every imported module at exit takes about 40 ms.


@contextmanager
def _buffer_output() -> Iterator[None]:
    """With `PYTHONUNBUFFERED`, `print` drops the rest of a write that a signal interrupts."""
    stream = sys.stdout
    if isinstance(raw_stream := getattr(stream, "buffer", None), io.FileIO):
        sys.stdout = io.TextIOWrapper(
            io.BufferedWriter(raw_stream), stream.encoding, stream.errors, line_buffering=True
        )
    try:
        yield
    finally:
        try:
            print(end="", flush=True)
        except OSError:  # The interpreter's last flush would fail too, and exit with status 120.
            os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
            raise


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"stickystats {version('stickystats')}")
        raise typer.Exit


def _handle_global_options(
    version: Annotated[
        bool,
        typer.Option(
            "--version", callback=_print_version, is_eager=True, help="Print the version."
        ),
    ] = False,
) -> None:
    """Atomic, sticky, differentially private statistics across hospital sites."""
