"""Opens the oracle on the rows of one snapshot of a run, as the table `loaded`."""

from contextlib import closing, contextmanager
from pathlib import Path

from benchmarks.native_site import SCHEMA_TEXT, NativeSite, ensure_database
from benchmarks.sources import Source
from tests.faults.events import replace_event_conditions
from tests.support.oracle import Oracle

_MAX_UNINDEXED_ROW_COUNT = 10_000  # Above this, the oracle looks codes up in sorted tables.


@contextmanager
def open_evaluator(source_directory: Path, snapshot: str):
    source = Source.parse_snapshot(snapshot)
    if source.row_count > _MAX_UNINDEXED_ROW_COUNT:
        evaluator = NativeSite(ensure_database(source, source_directory, thread_count=1))
    else:
        evaluator = Oracle(SCHEMA_TEXT, source.ensure_file(source_directory))
    translate_where = evaluator.translate_where
    evaluator.translate_where = lambda where: translate_where(replace_event_conditions(where))
    with closing(evaluator):
        evaluator.connection.execute("CREATE TEMPORARY TABLE loaded AS FROM source")
        yield evaluator
