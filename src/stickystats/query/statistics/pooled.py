"""The parameters of a pooled statistic's mechanism, which are the first field of its definition.

The definition is hashed into the statistic id, and so into the draw identity, the noise and the
masks. Any site's rotation, a roster change or another `max_colluding` therefore makes a new
statistic, for which every site draws and pays again. If the other sites kept their draws, the
difference of two totals would show one site's change under only that site's small noise.
"""

from collections.abc import Iterable
from typing import Annotated

import msgspec

from stickystats.privacy.distributed import MAX_SITE_COUNT
from stickystats.query.errors import InvalidRequest

_PREFIX = b'{"pooled":'


class PooledMechanism(msgspec.Struct, frozen=True, rename={"site_count": "sites"}):
    snapshot: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]  # The network's.
    site_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_SITE_COUNT)]
    max_colluding: int

    def __post_init__(self) -> None:
        if not 0 <= self.max_colluding < self.site_count:
            raise ValueError(
                f"max_colluding={self.max_colluding} must be 0 to {self.site_count - 1}"
            )

    @property
    def pricing(self) -> tuple[int, int]:
        """What the cost of a margin depends on."""
        return self.site_count, self.max_colluding

    @property
    def honest_site_count(self) -> int:
        return self.site_count - self.max_colluding


def check_mechanisms(
    mechanisms: Iterable[PooledMechanism | None], network_snapshot_id: bytes, site_count: int
) -> None:
    """Raise InvalidRequest unless a release's statistics have one mechanism, for its network."""
    mechanism, *others = set(mechanisms)
    if others:
        raise InvalidRequest("the statistics of a release must have the same `pooled` field")
    expected = (network_snapshot_id.hex(), site_count)
    if mechanism is not None and (mechanism.snapshot, mechanism.site_count) != expected:
        raise InvalidRequest(
            f"a pooled statistic names snapshot {mechanism.snapshot} of {mechanism.site_count} "
            f"sites, and the release snapshot {expected[0]} of {site_count}"
        )


def read_mechanism(definition: bytes) -> PooledMechanism | None:
    """Return the mechanism of a valid definition, or None if it is not pooled."""
    if not definition.startswith(_PREFIX):
        return None
    encoded = definition[len(_PREFIX) : definition.index(b"}") + 1]
    return msgspec.json.decode(encoded, type=PooledMechanism)


def remove_mechanism(definition: bytes) -> bytes:
    """Return the fields of a valid pooled definition that follow its mechanism."""
    return definition.partition(b"}")[2]


def replace_mechanism(definition: bytes, mechanism: PooledMechanism) -> bytes:
    return _PREFIX + msgspec.json.encode(mechanism) + remove_mechanism(definition)
