"""CPU time to accept or refuse request bodies of about 1 MiB, in one process.

    python -m benchmarks refusals [--repeats 3]

Each row is a shape of conditions. Each column is a defect in one more statistic, which comes last.
"""

import argparse
import json
import re
import time
from collections.abc import Callable
from random import Random
from typing import Any

from benchmarks.report import format_line
from stickystats.demo.synthetic import SCHEMA_PATH
from stickystats.query import limits
from stickystats.query.errors import InvalidRequest
from stickystats.query.request import canonicalize_request, decode_request
from stickystats.query.schema.model import parse_schema
from stickystats.runtime.memory import pause_garbage_collection

WHERE_COUNT = 15
WHERE_BYTES = 64_000
_COLUMNS = {"age": 120, "zip3": 999, "admissions": 100, "bmi": 80, "systolic_bp": 260}


def build_comparison(random: Random) -> str:
    column, maximum = random.choice(list(_COLUMNS.items()))
    return f"{column}{random.choice(['=', '<', '>', '<>'])}{random.randint(0, maximum)}"


def build_equality(random: Random) -> str:
    return f"bmi={random.randint(1000, 8000) / 100}"


def build_pair(random: Random) -> str:
    return f"(zip3={random.randint(0, 999)} AND age>{random.randint(0, 120)})"


def build_list(random: Random) -> str:
    return f"zip3 IN({','.join(str(random.randint(0, 999)) for _ in range(100))})"


def build_code_test(random: Random) -> str:
    return f"has_code(diagnoses,'{random.getrandbits(120):030X}')"


def build_alternation(random: Random) -> str:
    text = build_comparison(random)
    for level in range(40):
        text = f"({build_comparison(random)} {'AND' if level % 2 else 'OR'} {text})"
    return text


def build_tree(random: Random, depth: int = 6) -> str:
    if not depth:
        return (
            f"has_code(diagnoses,'A{random.randint(0, 30)}')"
            if random.random() < 0.1
            else (build_comparison(random))
        )
    operator = " AND " if depth % 2 else " OR "
    return f"({operator.join(build_tree(random, depth - 1) for _ in range(2))})"


def build_truth_tests(random: Random) -> str:
    text = build_comparison(random)
    for _ in range(20):
        text = f"({build_comparison(random)} AND {text})IS NOT TRUE"
    return text


SHAPES: dict[str, Callable[[Random], str]] = {
    "equalities": build_equality,
    "pairs": build_pair,
    "lists": build_list,
    "codes": build_code_test,
    "alternations": build_alternation,
    "trees": build_tree,
    "truth_tests": build_truth_tests,
}
_PATTERNS = ",".join(f"'{number}'" for number in range(limits.MAX_CODE_PATTERNS + 1))
DEFECTS: dict[str, dict[str, Any]] = {
    "none": {},
    "cost": {"rho": "0"},
    "cells": {"kind": "histogram", "by": [{"column": "age", "edges": [*range(200)]},
                                          {"column": "zip3", "edges": [*range(200)]}]},
    "where_size": {"where": " " * limits.MAX_WHERE_BYTES + "smoker"},
    "patterns": {"where": f"has_code(diagnoses,{_PATTERNS})"},
    "parentheses": {"where": "(" * 200 + "smoker" + ")" * 200},
    "syntax": {"where": "smoker AND"},
}  # fmt: skip


def build_where(build_term: Callable[[Random], str], random: Random) -> str:
    terms, size_bytes = [], 0
    while (size_bytes := size_bytes + len(term := build_term(random)) + 4) <= WHERE_BYTES:
        terms.append(term)
    return " OR ".join(terms)


def build_body(texts: list[str], defect: dict[str, Any]) -> bytes:
    statistics = [{"where": text} for text in texts] + [defect]
    statistics = [{"kind": "count", "rho": "0.1"} | fields for fields in statistics]
    return json.dumps({"dataset": "patients", "statistics": statistics}).encode()


def time_body(body: bytes, repeat_count: int) -> str:
    """Return the least CPU time in ms, after the status that the body gets."""
    # The generated codes belong to no system.
    schema_text = re.sub('system = ".*"', 'pattern = "[0-9A-Z]+"', SCHEMA_PATH.read_text())
    schema, times_s, status = parse_schema(schema_text), [], "ok"
    for _ in range(repeat_count):
        start_s = time.process_time()
        try:
            with pause_garbage_collection():
                canonicalize_request(decode_request(body), schema)
        except InvalidRequest as error:
            status = type(error).__name__
        times_s.append(time.process_time() - start_s)
    return f"{status}:{1000 * min(times_s):.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3, help="runs of each body")
    repeat_count = parser.parse_args().repeats
    for name, build_term in SHAPES.items():
        random = Random(0)
        texts = [build_where(build_term, random) for _ in range(WHERE_COUNT)]
        fields = {
            key: time_body(build_body(texts, defect), repeat_count)
            for key, defect in DEFECTS.items()
        }
        print(format_line(name, fields), flush=True)
