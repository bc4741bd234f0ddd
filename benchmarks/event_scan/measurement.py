"""Binds an expression as a release, and measures CPU time."""

import statistics
import threading
import time

import duckdb
from msgspec.structs import replace

from stickystats.privacy.amounts import Cost
from stickystats.query.statistics.binding import BoundRelease
from stickystats.query.statistics.model import EdgesAxis, Statistic, ValuesAxis


def bind_expression(compiler, text, edges=()):
    """Return a histogram of the integer `text` by `edges`, or else of the condition `text`."""
    node, schema = compiler.compile_value(text), compiler.graph.schema
    name = node.column_name
    axis = ValuesAxis(name, "boolean", ("false", "true"), has_null_cell=False)
    if edges:
        axis = EdgesAxis(name, "integer", 0, edges, has_null_cell=False)
    schema = replace(schema, columns=(*schema.columns, replace(node.type, name=name)))
    statistic = Statistic("histogram", Cost("rho", 1), axes=(axis,))
    return BoundRelease([statistic], schema, {name: node})


def evaluate_release(store, release):
    """Return the cells, or a condition's count. This plans the release, and omits its delay."""
    counts = store.evaluate_events(release, False)[0].tolist()
    return counts[1:] if isinstance(release.statistics[0].axes[0], ValuesAxis) else counts


def measure_cpu_ms(function, *arguments, run_count=7):
    """Return the median over `run_count` calls, of all threads."""
    durations_ms = []
    for _ in range(run_count):
        start_s = time.process_time()
        function(*arguments)
        durations_ms.append(1000 * (time.process_time() - start_s))
    return statistics.median(durations_ms)


def run_sql(database, sql, timeout_s):
    """Return the last statement's first row, or None after `timeout_s`, and the CPU time in ms."""
    timer = threading.Timer(timeout_s, database.interrupt)
    timer.start()
    start_s = time.process_time()
    try:
        row = list(database.execute(sql).fetchone())
    except duckdb.InterruptException:
        row = None
    duration_ms = 1000 * (time.process_time() - start_s)
    timer.cancel()
    timer.join()
    return row, duration_ms


def print_ratios(ratios):
    print(
        f"{len(ratios)} ratios: geometric mean {statistics.geometric_mean(ratios):.1f}, "
        f"median {statistics.median(ratios):.1f}, minimum {min(ratios):.1f}"
    )
