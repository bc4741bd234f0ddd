"""Stores of the reference evaluator's patients. They bypass the loader, which refuses some."""

from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from stickystats.query.statistics.binding import BoundRelease
from stickystats.query.statistics.work import get_plane_count
from stickystats.store.build.creation import create_store
from stickystats.store.build.event_input import EventPartition
from stickystats.store.encoding import get_null_ordinal, get_ordinal_dtype
from stickystats.store.events.evaluation import ScanOptions
from stickystats.store.events.plan import plan_release
from stickystats.store.options import LoadOptions, ignore_progress
from stickystats.store.scan._scan import CHUNK_ROWS
from stickystats.store.scan.snapshot import open_store


class PatientStore:
    options = ScanOptions(is_delayed=False)

    def __init__(self, schema, patients, directory, partition_rows=512):
        def load_events(positions):
            self.positions = positions.tolist()
            tables = {
                table.name: _sort_events(table, patients, self.positions, partition_rows)
                for table in schema.tables
            }
            return SimpleNamespace(fingerprint=bytes(32), tables=tables)

        arguments = (directory, directory, LoadOptions(), ignore_progress, load_events)
        create_store(_build_table(schema, patients), bytes(32), *arguments)
        self.schema = schema
        self.store = open_store(directory)
        self.store.load()

    @classmethod
    def open(cls, directory):
        """Return an existing store, whose patients are in the order of their positions."""
        self = cls.__new__(cls)
        self.store = open_store(directory)
        self.store.load()
        self.schema = self.store.manifest.schema
        self.positions = list(range(self.store.manifest.row_count))
        return self

    def compute_planes(self, nodes):
        outputs = {node.column_name: node for node in nodes}
        columns = [replace(node.type, name=name) for name, node in outputs.items()]
        schema = self.store._extend_schema(columns)
        plan = plan_release(BoundRelease([], schema, outputs), self.schema)
        return schema, self.store._derive_columns(self.store._file, schema, plan, self.options)

    def evaluate_nodes(self, nodes):
        """Return each patient's values, as `evaluate_outputs` does."""
        schema, planes = self.compute_planes(nodes)
        results = []
        for node in nodes:
            column = schema.get_column(node.column_name)
            bits = np.unpackbits(np.frombuffer(planes[column.name], np.uint8), bitorder="little")
            bits = bits.reshape(-1, get_plane_count(column), CHUNK_ROWS).transpose(0, 2, 1)
            rows = bits.reshape(-1, bits.shape[2])[self.positions].astype(np.int64)
            ordinals = (rows << np.arange(rows.shape[1])).sum(axis=1).tolist()
            results.append([_decode_ordinal(column, ordinal) for ordinal in ordinals])
        return list(map(list, zip(*results, strict=True)))


def _decode_ordinal(column, ordinal):
    if ordinal == get_null_ordinal(column):
        return None
    return column.values[ordinal] if column.type == "category" else ordinal + column.minimum


def _encode_values(column, values, codes=()):
    if column.type in ("code", "category"):
        indexes = {text: index for index, text in enumerate([*(column.values or codes), None])}
        return np.array([indexes[value] for value in values], np.uint32)
    units = [column.maximum + 1 if value is None else value for value in values]
    return np.array([value - column.minimum for value in units], get_ordinal_dtype(column))


def _build_table(schema, patients):
    values = {column.name: [row[column.name] for row in patients] for column in schema.columns}
    vocabularies = {
        column.name: sorted(set().union(*values[column.name]))
        for column in schema.columns
        if column.type == "codes"
    }
    run = SimpleNamespace(
        code_ids={name: np.arange(len(codes)) for name, codes in vocabularies.items()},
        get_ordinals=lambda name: _encode_values(schema.get_column(name), values[name]),
        get_code_counts=lambda name: np.array(list(map(len, values[name])), np.int64),
        get_local_ids=lambda name: np.array(
            [vocabularies[name].index(code) for codes in values[name] for code in codes], np.int64
        ),
    )
    return SimpleNamespace(schema=schema, runs=[run], vocabularies=vocabularies)


def _sort_events(table, patients, positions, partition_rows):
    events = [
        (position, event)
        for position, patient in zip(positions, patients, strict=True)
        for event in patient[table.name]
    ]
    events.sort(key=lambda item: (item[0], item[1]["start"]))
    event_positions = np.array([position for position, _ in events], np.uint32)
    vocabularies, columns = {}, {}
    for column in table.columns:
        values = [event[column.name] for _, event in events]
        if column.type == "code":
            vocabularies[column.name] = sorted(set(values) - {None})
        columns[column.name] = _encode_values(column, values, vocabularies.get(column.name, ()))
    bounds = event_positions.searchsorted(range(0, len(patients) + partition_rows, partition_rows))

    def read_partition(index):
        rows = slice(*bounds[index : index + 2])
        return EventPartition(
            event_positions[rows], {name: columns[name][rows] for name in columns}
        )

    return SimpleNamespace(
        declaration=table,
        vocabularies=vocabularies,
        partition_rows=partition_rows,
        partition_event_counts=np.diff(bounds).tolist(),
        read_partition=read_partition,
        delete_partition=lambda index: None,
    )
