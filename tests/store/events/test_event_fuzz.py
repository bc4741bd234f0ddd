"""Seeded fuzzing of the event store's parser and of the native module.

`make sanitize` detects any access outside a vector. STICKYSTATS_FUZZ_TRIALS sets the trial count.
"""

import os
import random
from collections import Counter

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from stickystats.store.events import _events, evaluation
from stickystats.store.events.tables import EventTables
from stickystats.store.layout import Layout
from stickystats.store.scan import snapshot
from tests.store.events.test_evaluation import (
    VARIANTS,
    apply_variant,
    compile_texts,
    compile_windows,
)
from tests.support.events.generator import generate_patients, generate_schema
from tests.support.events.stores import PatientStore

TRIAL_COUNT = int(os.environ.get("STICKYSTATS_FUZZ_TRIALS", 1000))
_BASE_SCHEMA = generate_schema(2)
_POINTS, *_OTHER_TABLES = _BASE_SCHEMA.tables
_SOURCE_CODE = replace(
    next(item for item in _POINTS.columns if item.name == "code"), name="source_code"
)
SCHEMA = replace(
    _BASE_SCHEMA,
    tables=(replace(_POINTS, columns=(*_POINTS.columns, _SOURCE_CODE)), *_OTHER_TABLES),
)
INTEGERS = [
    0,
    1,
    2,
    7,
    12,
    25,
    31,
    32,
    57,
    64,
    65,
    4095,
    4096,
    2**31 - 1,
    2**32,
    2**62,
    -1,
    -(2**31),
]
TEXTS = [
    "count(eras(union(points[some], spans), 1)) / x",
    "first(spans).tag",
    "count(points a WHERE a.source_code IN ('11', '12') OR a.code = '20' AND a.x > 0)",
    "last(points a WHERE a.source_code = '11').start",
    "count(spans a WHERE has_code(a.code, some) OR a.n IN (-3, 0, 2, 4)) * 10000000000 + n",
    "count_distinct((points a WHERE exists(spans[one] b WHERE b.start < a.start)).code)",
    "year(last(points[some] a WHERE a.start <= a.period_end).day)",
]


@pytest.fixture
def store(tmp_path, monkeypatch):
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 0.001)  # For synthetic batches.
    return PatientStore(SCHEMA, generate_patients(SCHEMA, 2, 200), tmp_path)


def run_trials(store, mutate_input, error_types):
    """Each trial must return or raise one of `error_types`, and both must occur."""
    generator, outcomes = random.Random(2), Counter()
    node_lists = [compile_windows(SCHEMA), compile_texts(SCHEMA, TEXTS)]
    for _ in range(TRIAL_COUNT):
        try:
            mutate_input(generator)
            with apply_variant(generator.choice(VARIANTS)):
                store.compute_planes([generator.choice(generator.choice(node_lists))])
        except error_types:
            outcomes["refused"] += 1
        else:
            outcomes["completed"] += 1
    assert min(outcomes["refused"], outcomes["completed"]) > TRIAL_COUNT / 20, outcomes


def list_leaves(value, path=()):
    if isinstance(value, dict | list | tuple):
        items = value.items() if isinstance(value, dict) else enumerate(value)
        return [leaf for key, item in items for leaf in list_leaves(item, (*path, key))]
    return [(path, value)]


def replace_leaf(value, path, leaf):
    if not path:
        return leaf
    items = dict(value) if isinstance(value, dict) else list(value)
    items[path[0]] = replace_leaf(items[path[0]], path[1:], leaf)
    return type(value)(items)


def mutate_leaf(value, generator):
    """Replace a leaf by an edge case, or by another leaf of its type."""
    leaves = list_leaves(value)
    path, leaf = generator.choice(leaves)
    choices = [other for _, other in leaves if type(other) is type(leaf)]
    if isinstance(leaf, int):
        choices = generator.choice([choices, INTEGERS, [leaf - 1, leaf + 1, leaf + 8]])
    elif isinstance(leaf, bytes | np.ndarray):
        choices = [leaf[: generator.randrange(len(leaf) + 1)], leaf[1:], None]
    return replace_leaf(value, path, generator.choice(choices))


def test_damaged_bytes(store):
    content = np.frombuffer(store.store._file.mapping, np.uint8)
    original, used_offsets = content.copy(), np.flatnonzero(content).tolist()

    def damage_bytes(generator):
        content[:] = original
        for offset in generator.sample(used_offsets, generator.choice([4, 40, 400])):
            content[offset - generator.randrange(4)] = generator.randrange(256)

    run_trials(store, damage_bytes, (ValueError, LookupError, MemoryError))


def test_damaged_layouts(store):
    file = store.store._file
    fields = msgspec.to_builtins(file.layout)

    def damage_layout(generator):
        events = mutate_leaf(fields["events"], generator)
        layout = msgspec.convert(fields | {"events": events}, Layout)
        file.events = EventTables(file.mapping, layout.events, SCHEMA, len(store.positions))

    run_trials(store, damage_layout, (ValueError, LookupError, MemoryError))


def test_invalid_programs(store, monkeypatch):
    run_program, generator = _events.run_program, random.Random(3)
    monkeypatch.setattr(evaluation, "BATCH_BYTES_RANGE", (0, 0))  # Blocks are then split.

    def run_mutated_program(*arguments):
        arguments, padding = arguments[:10], arguments[10:]
        for _ in range(generator.choice([1, 1, 3])):
            arguments = mutate_leaf(arguments, generator)
        domains = [(*item[:2], min(item[2], 65_535), *item[3:]) for item in arguments[5]]
        # Larger sizes would only reserve memory, which takes time.
        sizes = [size % 65_536 for size in arguments[7:9]]
        return run_program(*arguments[:5], domains, arguments[6], *sizes, arguments[9], *padding)

    monkeypatch.setattr(_events, "run_program", run_mutated_program)
    run_trials(store, lambda _: None, (ValueError, TypeError, OverflowError, MemoryError))
