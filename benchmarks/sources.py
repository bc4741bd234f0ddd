"""Synthetic source files. A snapshot id names its generator arguments.

So the checker can regenerate the rows behind any document, on any machine.
"""

import re
from dataclasses import dataclass
from pathlib import Path

from stickystats.demo.synthetic import write_site


@dataclass(frozen=True, order=True)
class Source:
    row_count: int
    site_index: int
    seed: int

    @classmethod
    def parse_snapshot(cls, snapshot: str) -> "Source":
        match = re.fullmatch(r"synthetic-(\d+)-(\d+)-(\d+)", snapshot)
        if match is None:
            raise ValueError(f"snapshot {snapshot!r} was not published by the benchmark")
        return cls(*map(int, match.groups()))

    @property
    def snapshot(self) -> str:
        return f"synthetic-{self.row_count}-{self.site_index}-{self.seed}"

    def get_path(self, directory: Path) -> Path:
        return directory / f"{self.snapshot}.parquet"

    def ensure_file(self, directory: Path) -> Path:
        """Return the path of the Parquet file in `directory`, and generate it if it is absent."""
        path = self.get_path(directory)
        if not path.exists():
            directory.mkdir(parents=True, exist_ok=True)
            partial_path = path.with_suffix(".partial")
            write_site(partial_path, self.site_index, self.row_count, self.seed)
            partial_path.rename(path)
        return path


# Up to this many rows in all, every source is kept and the sample is checked at every site.
SMALL_NETWORK_ROW_COUNT = 30_000_000


def select_average_source(sources: list[Source]) -> Source:
    mean_row_count = sum(source.row_count for source in sources) / len(sources)
    return min(sources, key=lambda source: abs(source.row_count - mean_row_count))


def select_sample_sources(sources: list[Source]) -> list[Source]:
    """Return the sources on which the sample is checked by default."""
    if sum(source.row_count for source in sources) <= SMALL_NETWORK_ROW_COUNT:
        return sorted(sources)
    return sorted(
        {sorted(sources)[len(sources) // 4], select_average_source(sources), max(sources)}
    )
