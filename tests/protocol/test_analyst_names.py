import sys
from hashlib import sha256

import pytest

from stickystats.migrations.protocol import policy as frozen_policy
from stickystats.protocol.analyst_names import get_name_key
from stickystats.protocol.messages import Policy
from stickystats.protocol.policy import check_requester

SPELLINGS = [
    "ADA LI",
    " ada  li ",
    "ada\u00a0li",
    "\uff41da li",
    "\U0001d41ada li",
    "\u0410d\u0430 l\u0456",
    "\u00e1da li",
    "a\u0301da li",
    "a\u200bd\u00ada\u202e li\ufe0f",
    "ada li\u3164\U000e0100",
]


@pytest.mark.parametrize("name", SPELLINGS, ids=ascii)
def test_block_covers_another_spelling_except_in_old_logs(name):
    for blocked, requester in ((name, "ada li"), ("ada li", name)):
        policy = Policy(blocked_analysts=(blocked,))
        assert check_requester(policy, requester, "").code == "site_policy"
        assert frozen_policy.check_requester(policy, requester, "", 2) is None


def test_distinct_names_have_distinct_keys():
    names = ["a-1-1", "a-11", "a.11", "a 11", "a11", "李明", "李华", "मीरा", "मेरा", "😀", "😁"]
    assert len(set(map(get_name_key, names))) == len(names)


def test_keys_are_the_same_on_every_python_version():
    """Otherwise replicas would diverge. The digest is that of version 0.8.0."""
    keys = map(get_name_key.__wrapped__, (f"a{chr(item)}b" for item in range(sys.maxunicode + 1)))
    digest = sha256("\n".join(keys).encode(errors="surrogatepass")).hexdigest()
    assert digest[:16] == "d9d26ab26704dcf7"
