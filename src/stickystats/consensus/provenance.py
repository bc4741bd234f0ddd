"""Records which replicas computed a replica's state, so that a copy is no second opinion.

A state transfer also copies any error of its source. So the receiver shares its source's *origins*,
and replicas with a common origin have one vote between them in a comparison. The receiver becomes
its only origin again once comparisons have confirmed all of its records, and then its state.
"""

from collections.abc import Collection, Iterable
from itertools import combinations

from stickystats.consensus.messages import Checkpoint, KeyRange


def has_independent_majority(origin_sets: Collection[frozenset[str]], replica_count: int) -> bool:
    """Return whether more than `replica_count` / 2 of `origin_sets` are pairwise disjoint."""
    return any(
        sum(map(len, selection)) == len(frozenset().union(*selection))
        for selection in combinations(origin_sets, replica_count // 2 + 1)
    )


class Provenance:
    def __init__(self, name: str, peer_names: Iterable[str]) -> None:
        self._name = name
        self._replica_names = frozenset((name, *peer_names))
        self.origin_names = frozenset({name})
        # Of a copy: the start of the records that await confirmation, or `None` after the last.
        self.unconfirmed_key: bytes | None = None
        self.restore_count = 0

    def merge_origins(self, checkpoint: Checkpoint) -> frozenset[str]:
        """Return the origins after loading `checkpoint`. An incremental transfer keeps records."""
        return self.origin_names | (checkpoint.origin_names or self._replica_names)

    def restore_checkpoint(self, checkpoint: Checkpoint) -> None:
        self.origin_names = self.merge_origins(checkpoint)
        self.unconfirmed_key = b"" if len(self.origin_names) > 1 else None
        self.restore_count += 1

    def record_confirmation(self, key_range: KeyRange | None) -> None:
        """The group has confirmed this replica's digest of `key_range`, or of its state.

        The state is last, since an entry that reads a wrong record can change it at any time.
        """
        if self.unconfirmed_key is None:
            if key_range is None:
                self.origin_names = frozenset({self._name})
        elif key_range is not None and key_range[0] <= self.unconfirmed_key:
            end_key = key_range[1]
            self.unconfirmed_key = None if end_key is None else max(end_key, self.unconfirmed_key)
