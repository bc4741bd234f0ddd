"""Opening a store and evaluating statistics on it."""

import threading
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np
import numpy.typing as npt

from stickystats.query.statistic import Statistic, check_statistic
from stickystats.store.layout import DATABASE_NAME, VOCABULARIES_NAME, quote_string
from stickystats.store.manifest import DamagedStore, Manifest, StoreMonitor, read_manifest

if TYPE_CHECKING:
    from duckdb import DuckDBPyConnection

# Many site leaders may share a host. No query builds a large hash table, so this is mostly cache.
MEMORY_LIMIT_BYTES = 128 << 20


class Store:
    """An immutable snapshot. Thread-safe; each evaluation runs on its caller's thread."""

    def __init__(self, directory: Path, manifest: Manifest) -> None:
        self.directory = directory
        self.manifest = manifest
        self.fingerprint = manifest.fingerprint
        self._monitor = StoreMonitor(directory, manifest)
        self._lock = threading.Lock()
        self._database: tuple[DuckDBPyConnection, dict[str, list[str]]] | None = None
        self._database_version = -1

    def verify(self) -> None:
        """Raise DamagedStore unless every file matches its checksum. Cheap if none changed."""
        self._monitor.verify_files()

    def evaluate(self, statistics: Sequence[Statistic]) -> list[npt.NDArray[np.int64]]:
        """Return each statistic's true values.

        Raises InvalidRequest if one does not fit the snapshot's schema, and DamagedStore.
        """
        import duckdb

        from stickystats.store.aggregation import compute_values
        from stickystats.store.selection import Selector

        for statistic in statistics:
            check_statistic(statistic, self.manifest.schema)
        while True:
            version = self._monitor.verify_files()
            try:
                database, vocabularies = self._open_database(version)
                with database.cursor() as connection:
                    selector = Selector(connection, self.manifest, vocabularies)
                    values = [compute_values(selector, statistic) for statistic in statistics]
            except (duckdb.Error, msgspec.DecodeError, OSError) as error:
                self.close()
                if self._monitor.verify_files() != version:
                    continue
                if isinstance(error, duckdb.IOException | OSError):
                    raise DamagedStore(f"cannot scan {self.directory}: {error}") from error
                raise
            # A file that changed during the scan may have been read in its changed state.
            if self._monitor.verify_files() == version:
                return values

    def close(self) -> None:
        """Release the files once running evaluations end. A later evaluation reopens them."""
        with self._lock:
            self._database = None

    def _open_database(self, version: int) -> "tuple[DuckDBPyConnection, dict[str, list[str]]]":
        """Open the files again after any change, so that no block cached before it is used."""
        import duckdb

        with self._lock:
            if self._database is None or self._database_version != version:
                vocabularies = msgspec.json.decode(
                    (self.directory / VOCABULARIES_NAME).read_bytes(), type=dict[str, list[str]]
                )
                memory_limit_bytes = MEMORY_LIMIT_BYTES + self.manifest.row_count
                database = duckdb.connect(
                    config={
                        "threads": 1,
                        "memory_limit": f"{memory_limit_bytes}B",
                        "temp_directory": "",  # Rows are never written outside the store.
                        "autoinstall_known_extensions": False,
                    }
                )
                path = quote_string(str(self.directory.absolute() / DATABASE_NAME))
                database.execute(f"ATTACH {path} AS store (READ_ONLY)")
                self._database, self._database_version = (database, vocabularies), version
            return self._database


def open_store(directory: Path) -> Store:
    """Read the manifest only. The first evaluation verifies the checksums and loads DuckDB."""
    return Store(directory, read_manifest(directory))
