"""The rows of the stores in stores-*.tar.xz, which use every encoding of store formats 2 and 3.

To write an archive, run this file with its version installed.
"""

import contextlib
import tarfile
import tempfile
from importlib.metadata import version
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from stickystats.query.schema.model import parse_schema

SCHEMA_TEXT = f"""
dataset = "test"
key = "id"
[columns]
small = {{ type = "integer", min = -5, max = 20, nullable = true }}
medium = {{ type = "integer", min = 0, max = 250 }}
large = {{ type = "integer", min = 0, max = 40000, nullable = true }}
wide = {{ type = "integer", min = {-(10**18)}, max = {10**18}, nullable = true }}
codes = {{ type = "codes" }}
"""
CODES = [f"{letter}{number}" for number in range(40) for letter in "AéZ"]
_UNSHUFFLED = {"build.partitions.shuffle_positions": mock.Mock()}  # For a small archive.
ENCODINGS = {
    "0.3.0": {
        "default": {},
        "segments": {"clustering.MIN_ROWS_PER_SEGMENT": 1, "indexing.ROWS_PER_POSTING": 2},
        "postings": {
            "clustering.MAX_CLUSTER_VALUES": 0,
            "writer.RANGE_INDEX_STORE_BYTES_PER_ROW": 0,
            "indexing.MAX_DIRECTORY_BITS": 3,
        },
    },
    "0.4.0": {
        "partitions": {"build.partitions.MIN_PARTITION_ROWS": 8000, **_UNSHUFFLED},
        "bitmaps": {
            "build.noisy_counts.MIN_CODE_COUNT_SIGMA": 1,
            "build.noisy_counts.MAX_ROW_SIGMAS": 999,
            "build.indexing.MAX_ROW_SIGMAS": 999,
            **_UNSHUFFLED,
        },
    },
}


def get_archive_path(version_name):
    return Path(__file__).with_name(f"stores-{version_name}.tar.xz")


def write_rows(path):
    """Equal rows are adjacent, so that the archive is small."""
    ids = np.arange(65_536 + 700)
    groups = np.minimum(ids // 512, 127) + np.maximum(ids - 65_536, 0)
    columns = {
        "id": ids,
        "small": pa.array(groups * 7 % 13 - 3, mask=groups % 9 == 0),
        "medium": groups * 31 % 200 + 17,
        "large": pa.array(groups * 7919 % 39_000 + 5, mask=groups % 11 == 0),
        "wide": pa.array((groups % 201 - 100) ** 9, mask=groups % 7 == 0),
        "codes": [
            [CODES[group * (3 + index) % modulus] for index, modulus in enumerate((4, 119, 120))][
                : group % 4
            ]
            for group in groups.tolist()
        ],
    }
    pq.write_table(pa.table(columns), path)


def main():
    if (version_name := version("stickystats")) == "0.3.0":
        from stickystats.store.ingest import load_snapshot
    else:
        from stickystats.ingest.load import load_snapshot

    path = get_archive_path(version_name)
    with tempfile.TemporaryDirectory() as directory, tarfile.open(path, "w:xz") as archive:
        write_rows(source := Path(directory) / "rows.parquet")
        for name, constants in ENCODINGS[version_name].items():
            with contextlib.ExitStack() as stack:
                for target, value in constants.items():
                    stack.enter_context(mock.patch(f"stickystats.store.{target}", value))
                load_snapshot(parse_schema(SCHEMA_TEXT), [source], source.with_name(name))
            archive.add(source.with_name(name), name)


if __name__ == "__main__":
    main()
