"""Stored revocation lists under a clock that is behind at startup."""

import time
from unittest.mock import patch

from stickystats.runtime.net.certificates import CLOCK_SKEW, create_authority
from stickystats.runtime.net.revocations import Revocations, RevocationStore, create_revocation_list


def test_stored_revocation_is_loaded_under_a_clock_two_days_behind(tmp_path):
    authority, now_s = create_authority("site-01"), time.time()
    revocations = Revocations(frozenset([7]), {"admin": int(now_s - CLOCK_SKEW.total_seconds())})
    pem = create_revocation_list(*authority, 1, revocations)
    RevocationStore(tmp_path).update_list("site-01", pem, authority.certificate)
    store = RevocationStore(tmp_path)
    with patch("time.time", return_value=now_s - 2 * 86_400):
        store.load_lists("site-01", authority.certificate)
    assert store.get_revocations("site-01").serials == {7}
