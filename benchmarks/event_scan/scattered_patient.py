"""Compares the bound of work.py with the time of a patient whose events each miss the caches."""

import statistics
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.event_scan import facts
from benchmarks.event_scan.measurement import bind_expression, measure_cpu_ms
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.schema.model import parse_schema
from stickystats.store.events.plan import plan_release

_DATE = 'type = "date", min = 1970-01-01, max = 2149-01-01'
SCHEMA = parse_schema(f"""
dataset = "events"
key = "id"
[columns]
birth_year = {{ type = "integer", min = 1900, max = 2030 }}
[events.facts]
start = {{ {_DATE} }}
end = {{ {_DATE} }}
code = {{ type = "code", pattern = "[0-9]+" }}
source_code = {{ type = "code", pattern = "[0-9]+" }}
value = {{ type = "integer", min = 0, max = 65534, nullable = true }}
wide_value = {{ type = "integer", min = 0, max = 1000000000000 }}
""")
_PATIENT_COUNT, _OTHER_EVENT_COUNT, _EVICTED_BYTES, _ROUND_COUNT = 4096, 2000, 256 << 20, 21
_FIRST_CODE, _SOURCE_COUNTS = 100_000, (1, 1000)
PROBES = [
    "exists({})",
    "min({}.start) > DATE '1971-01-01'",
    "exists({} b WHERE b.value > 9)",
    "exists({} b WHERE b.wide_value > 9)",
    "exists({} b WHERE b.value > b.end - b.start AND b.wide_value > 9)",
    "first({}).value > 9",
    # The semi-join has a scan with a source.
    "exists({} b WHERE b.value > 9 AND "
    "exists(facts c WHERE c.code = '100000' AND c.start < b.start + 99999))",
]


def build_store(directory):
    """Patient i has each code once, with _SOURCE_COUNTS[i] source codes that no other one has."""
    generator, event_count = np.random.default_rng(0), SCHEMA.max_events
    other_ids = np.arange(len(_SOURCE_COUNTS), _PATIENT_COUNT).repeat(_OTHER_EVENT_COUNT)
    ids = np.r_[np.arange(len(_SOURCE_COUNTS)).repeat(event_count), other_ids]
    codes = [np.arange(event_count)] * len(_SOURCE_COUNTS)
    sources = [count + generator.integers(count, size=event_count) for count in _SOURCE_COUNTS]
    days = generator.integers(65_000, size=len(ids))
    events = {
        "id": ids,
        "start": facts.convert_days(days),
        "end": facts.convert_days(days + 1),
        "code": _FIRST_CODE + np.r_[*codes, generator.integers(event_count, size=len(other_ids))],
        "source_code": np.r_[*sources, 0 * other_ids],
        "value": days,
        "wide_value": days,
    }
    patient_ids = np.arange(_PATIENT_COUNT)
    patients = {"id": patient_ids, "birth_year": 1930 + patient_ids % 90}
    facts.write_tables(directory, {"patients": patients, "facts": events})
    return facts.load_store(directory, SCHEMA)


def plan_probe(text, codes):
    compiler = Compiler(Graph(SCHEMA), {"sources": {"codes": list(map(str, codes))}}, {})
    events = "(facts a WHERE has_code(a.source_code, sources))"
    return plan_release(bind_expression(compiler, text.format(events)), SCHEMA)


def check_scattered_patient(arguments):
    evicting_bytes, ratios = np.zeros(_EVICTED_BYTES, np.uint8), []

    def measure_cold_ms(plan):
        np.add(evicting_bytes, 1, out=evicting_bytes)
        return measure_cpu_ms(store.evaluate_plan, plan, False, run_count=1)

    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        store = build_store(Path(name))
        print("Source codes  Added ms  Bound ms  Ratio  Request")
        for text in PROBES:
            for count in _SOURCE_COUNTS:
                plan, empty_plan = (
                    plan_probe(text, range(first, first + count)) for first in (count, 5000)
                )
                added_ms = statistics.median(
                    measure_cold_ms(plan) - measure_cold_ms(empty_plan) for _ in range(_ROUND_COUNT)
                )
                bound_ms = 1000 * plan.patient_time_s
                ratios.append(added_ms / bound_ms)
                print(f"{count:12} {added_ms:9.2f} {bound_ms:9.2f} {ratios[-1]:6.2f}  {text}")
    if max(ratios) > 1:
        raise SystemExit(f"a patient added {max(ratios):.2f} times the bound")
