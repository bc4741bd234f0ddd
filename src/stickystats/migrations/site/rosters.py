"""The records of every roster that this site's steward has ever approved."""

from stickystats.consensus.interface import Records
from stickystats.migrations.protocol.messages import decode_roster
from stickystats.protocol.roster import Roster

ROSTER_PREFIX = b"r"


def find_roster(records: Records, roster_id: bytes) -> Roster | None:
    record = records.get(ROSTER_PREFIX + roster_id)
    return None if record is None else decode_roster(record)


def read_roster(records: Records, roster_id: bytes) -> Roster:
    if (roster := find_roster(records, roster_id)) is None:
        raise ValueError(f"this site has never approved roster {roster_id.hex()}")
    return roster
