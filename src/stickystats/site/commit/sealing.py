"""Reads the values of committed attempts from the ledger, and seals them."""

from collections.abc import Callable
from functools import lru_cache

from stickystats.protocol.keys import SiteKeys
from stickystats.protocol.masks import Masker
from stickystats.protocol.messages import MAX_SEALED_BYTES, Commit
from stickystats.protocol.roster import Roster
from stickystats.protocol.seal import Sealer, SiteValues
from stickystats.site.state.ledger import Ledger
from stickystats.site.state.model import Dataset


class ReplySealer:
    def __init__(
        self, site_name: str, keys: SiteKeys, get_roster: Callable[[bytes], Roster]
    ) -> None:
        self.get_sealer = lru_cache(maxsize=16)(
            lambda roster_id: Sealer(get_roster(roster_id), site_name, keys)
        )
        self.get_masker = lru_cache(maxsize=16)(lambda key: Masker(get_roster(key), keys))

    def seal_reply(self, ledger: Ledger, dataset: Dataset, call: Commit) -> bytes | None:
        """Return `None` for a batch that is empty or too large, or that mixes rosters."""
        attempts = [dataset.attempts[number] for number in call.attempts]
        # Under a smaller roster's seal, a release would open without the sites that it lacks.
        if len({attempt.roster_id for attempt in attempts}) != 1:
            return None
        releases, size_bytes = [], 0
        for number, attempt in zip(call.attempts, attempts, strict=True):
            assert attempt.state == "committed"
            values = ledger.read_values(attempt.draw_ids)
            if (size_bytes := size_bytes + len(values)) > MAX_SEALED_BYTES:
                return None
            as_of = dataset.snapshots[attempt.snapshot].as_of
            packed_size_bytes = call.packed_sizes.get(number, 0)
            releases.append(
                SiteValues(attempt.release_id, attempt.snapshot, as_of, values, packed_size_bytes)
            )
        sealed = self.get_sealer(attempts[0].roster_id).seal_batch(releases)
        return sealed if len(sealed) <= MAX_SEALED_BYTES else None
