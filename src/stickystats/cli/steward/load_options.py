"""The options and progress bars shared by the commands that read a hospital's source files."""

import functools
import os
import signal
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any

import typer

from stickystats.cli.common.signatures import Command, expand_parameters
from stickystats.store.options import LoadOptions, Progress

_DEFAULTS = LoadOptions()
_STAGE_LABELS = {
    "read": "Validating",
    "fingerprint": "Fingerprinting",
    "write": "Building",
    "read_events": "Validating events",
    "sort_events": "Sorting events",
    "write_events": "Building events",
}

SourcePaths = Annotated[
    list[Path] | None,
    typer.Argument(
        metavar="PATH", help="Parquet or CSV files, or directories. Optional with --sql."
    ),
]


class InvalidAction(StrEnum):
    ERROR = "error"
    NULL = "null"


class InvalidEventAction(StrEnum):
    ERROR = "error"
    DROP = "drop"


def _parse_event_path(argument: str) -> tuple[str, Path]:
    name, _, path = argument.partition("=")
    if not (name and path):
        raise typer.BadParameter(f"expected NAME=PATH, got {argument!r}", param_hint="--events")
    return name, Path(os.path.expanduser(path))  # Not every shell expands a tilde after `=`.


def _create_option(flag: str, metavar: str | None, help_text: str) -> Any:
    return typer.Option(flag, metavar=metavar, help=help_text, rich_help_panel="Source files")


def _create_load_options(
    event_paths: Annotated[
        list[str] | None,
        _create_option("--events", "NAME=PATH", "An event table's file or directory. Repeatable."),
    ] = None,
    omop_directory: Annotated[
        Path | None,
        _create_option("--omop", "DIRECTORY", "An OMOP CDM export, instead of PATH and --events."),
    ] = None,
    missing_tables: Annotated[
        list[str] | None,
        _create_option(
            "--missing-table", "NAME", "An event table that the export lacks. Repeatable."
        ),
    ] = None,
    event_ids: Annotated[
        list[str] | None,
        _create_option(
            "--event-id", "NAME=FIELD", "The fields that identify a table's event. Repeatable."
        ),
    ] = None,
    invalid_events: Annotated[
        InvalidEventAction,
        _create_option(
            "--invalid-events", None, "For events with an invalid value or an unknown key."
        ),
    ] = InvalidEventAction.ERROR,
    null_tokens: Annotated[
        list[str] | None,
        _create_option(
            "--null", "[COLUMN=]TOKEN", "Text that means null, such as NA or bmi=99. Repeatable."
        ),
    ] = None,
    exact_spelling_columns: Annotated[
        list[str] | None,
        _create_option(
            "--exact-spelling",
            "COLUMN",
            "Keys or codes that differ only in spelling are distinct, and Total is a value. "
            "Repeatable.",
        ),
    ] = None,
    key_pattern: Annotated[
        str | None,
        _create_option(
            "--key-pattern",
            "REGEX",
            "What every key matches, if they lack one format. (?P<key>...) extracts a part.",
        ),
    ] = None,
    invalid: Annotated[
        InvalidAction,
        _create_option("--invalid", None, "What a value outside its declared domain becomes."),
    ] = InvalidAction.ERROR,
    sql_file: Annotated[
        Path | None,
        _create_option("--sql", "FILE", "A DuckDB query over the PATHs, or files that it names."),
    ] = None,
    inputs_file: Annotated[
        Path | None,
        _create_option("--inputs", "FILE", "Declares the query's tables; see `schema draft`."),
    ] = None,
    delimiter: Annotated[
        str | None, _create_option("--delimiter", "CHARACTER", "CSV field separator, or 'tab'.")
    ] = None,
    quoting: Annotated[
        str | None, _create_option("--quoting", "double|none", "Whether CSV fields can be quoted.")
    ] = None,
    decimal_separator: Annotated[
        str | None, _create_option("--decimal-separator", ".|,", "Needed only if ambiguous.")
    ] = None,
    date_order: Annotated[
        str | None, _create_option("--date-order", "dmy|mdy|ymd", "Needed only if ambiguous.")
    ] = None,
    encoding: Annotated[
        str, _create_option("--encoding", "NAME", "CSV text encoding, such as cp1252.")
    ] = _DEFAULTS.encoding,
    thread_count: Annotated[
        int, _create_option("--threads", "COUNT", "Worker threads.")
    ] = _DEFAULTS.threads,
    memory_limit_mib: Annotated[
        int, _create_option("--memory-limit", "MIB", "Memory for batches and query buffers.")
    ] = _DEFAULTS.memory_limit_bytes >> 20,
) -> LoadOptions:
    fields: dict[str, Any] = {  # LoadOptions validates these.
        "invalid": invalid.value,
        "invalid_events": invalid_events.value,
        "decimal_separator": decimal_separator,
        "quoting": quoting,
        "date_order": date_order,
    }
    return LoadOptions(
        event_paths=tuple(map(_parse_event_path, event_paths or ())),
        omop_directory=omop_directory,
        missing_tables=tuple(missing_tables or ()),
        event_ids=tuple(event_ids or ()),
        null_tokens=tuple(null_tokens or ()),
        exact_spelling_columns=tuple(exact_spelling_columns or ()),
        key_pattern=key_pattern,
        sql_file=sql_file,
        inputs_file=inputs_file,
        delimiter="\t" if delimiter in ("tab", "\\t") else delimiter,
        encoding=encoding,
        threads=thread_count,
        memory_limit_bytes=memory_limit_mib << 20,
        **fields,
    )


@contextmanager
def _unwind_on_signal() -> Iterator[None]:
    """Raise KeyboardInterrupt, so that the temporary patient rows are erased.

    SIGHUP is a closed terminal. A signal during the erasure would interrupt it, and is ignored.
    """
    is_interrupted = False

    def raise_interrupt(*_: object) -> None:
        nonlocal is_interrupted
        is_interrupted = True
        if not isinstance(sys.exception(), KeyboardInterrupt):
            raise KeyboardInterrupt

    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) != signal.SIG_IGN:  # As under nohup.
            signal.signal(signal_number, raise_interrupt)
    try:
        yield
    except Exception:
        if is_interrupted:  # DuckDB replaces the KeyboardInterrupt with an error of its own.
            raise KeyboardInterrupt from None
        raise


def add_load_options(command: Command) -> Command:
    """Replace the `options: LoadOptions` parameter of a command by one flag per field."""
    return expand_parameters(_unwind_on_signal()(command), {"options": _create_load_options})


def add_draft_options(command: Command) -> Command:
    """As `add_load_options`, but without `--inputs`, which `schema draft` defines as a flag."""
    factories = {"options": _create_load_options}
    return expand_parameters(
        _unwind_on_signal()(command),
        factories,
        ["inputs_file", "omop_directory", "missing_tables", "event_ids", "invalid_events"],
    )


class ProgressBars:
    """One bar per load stage and per replica."""

    def __init__(
        self,
        update_bar: Callable[[str, int, int | None], None],
        hide_bars: Callable[[], AbstractContextManager[None]] = nullcontext,
    ) -> None:
        self._update_bar = update_bar
        self.hide_bars = hide_bars  # The bars would overwrite a prompt.

    def update_load(self, progress: Progress) -> None:
        self._update_bar(_STAGE_LABELS[progress.stage], progress.completed, progress.total)

    def update_upload(self, replica: str, sent_bytes: int, total_bytes: int) -> None:
        self._update_bar(f"Uploading to {replica}", sent_bytes, total_bytes)


@contextmanager
def show_progress() -> Iterator[ProgressBars]:
    """Draw progress bars on stderr if it is a terminal."""
    if not sys.stderr.isatty():
        yield ProgressBars(lambda *_: None)
        return
    import rich.console
    import rich.progress

    with rich.progress.Progress(console=rich.console.Console(stderr=True), transient=True) as bars:
        get_task_id = functools.cache(lambda label: bars.add_task(label, total=None))

        @contextmanager
        def hide_bars() -> Iterator[None]:
            bars.stop()
            yield
            bars.start()

        yield ProgressBars(
            lambda label, completed, total: bars.update(
                get_task_id(label), completed=completed, total=total
            ),
            hide_bars,
        )
