import pytest
from msgspec.structs import replace

from stickystats.protocol.keys import generate_site_keys, get_member
from stickystats.protocol.roster import Roster, check_roster, get_roster_id

FIRST, SECOND, THIRD = (get_member(name, generate_site_keys()) for name in ("a", "b", "c"))
ROSTER = Roster("patients", bytes(32), 1, (FIRST, SECOND))


def test_roster_id_covers_every_field():
    rosters = [
        ROSTER,
        replace(ROSTER, dataset="visits"),
        replace(ROSTER, lineage=b"\x01" * 32),
        replace(ROSTER, version=2),
        replace(ROSTER, members=(FIRST,)),
        replace(ROSTER, members=(FIRST, replace(SECOND, name="c"))),
        replace(ROSTER, members=(FIRST, replace(SECOND, signing_key=THIRD.signing_key))),
        replace(ROSTER, members=(FIRST, replace(SECOND, exchange_key=THIRD.exchange_key))),
    ]
    for roster in rosters:
        check_roster(roster)
    assert len(set(map(get_roster_id, rosters))) == len(rosters)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"members": ()}, "0 members"),
        ({"members": (SECOND, FIRST)}, "sorted by name"),
        ({"members": (FIRST, FIRST)}, "unique"),
        ({"members": (FIRST, replace(FIRST, name="b"))}, "same public key"),
        ({"members": (replace(FIRST, signing_key=b"x"),)}, "has 1 bytes"),
        ({"lineage": b""}, "lineage has 0 bytes"),
    ],
)
def test_malformed_roster_is_refused(changes, message):
    with pytest.raises(ValueError, match=message):
        check_roster(replace(ROSTER, **changes))
