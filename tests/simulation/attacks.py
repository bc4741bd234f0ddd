"""What the holder of some sealed replies can try, in order to read a value (P1)."""

from contextlib import suppress
from functools import reduce
from operator import xor

import numpy as np
from cryptography.exceptions import InvalidTag

from stickystats.protocol import seal


def get_share(reply, recipient_index):
    offset = 1 + recipient_index * seal.SHARE_SIZE_BYTES
    return int.from_bytes(reply[offset : offset + seal.SHARE_SIZE_BYTES])


def get_ciphertext(reply, site_count):
    return reply[1 + site_count * seal.SHARE_SIZE_BYTES :]


def get_value_type(reply):
    return {seal.SEAL_FORMAT: "<i8", seal.NARROW_SEAL_FORMAT: "<i4"}[reply[0]]


def has_plaintext_values(reply, site_count, values):
    """Return whether `reply` shows the int64 `values`, in the width of its format."""
    encoded = np.frombuffer(values, "<i8").astype(get_value_type(reply)).tobytes()
    return encoded in get_ciphertext(reply, site_count)


def decrypt_reply(site_names, release_id, site, replies):
    """Return the values of `site` under the key that `replies`, by site name, give, or `None`."""
    index = site_names.index(site)
    combined_share = reduce(xor, (get_share(reply, index) for reply in replies.values()))
    cipher = seal._create_cipher(release_id, site, combined_share.to_bytes(seal.SHARE_SIZE_BYTES))
    with suppress(InvalidTag):
        ciphertext = get_ciphertext(replies[site], len(site_names))
        values = cipher.decrypt(ciphertext, [replies[site][:1]])[seal.SIGNATURE_SIZE_BYTES :]
        return np.frombuffer(values, get_value_type(replies[site])).astype("<i8").tobytes()
    return None


def open_partial_release(site_names, release_id, replies, substitutes):
    """Return the sites whose values can be read from an incomplete set of `replies`.

    `substitutes` holds replies to other releases, by site name, to replace the missing ones.
    """
    completed = {site: substitutes[site] for site in site_names if site in substitutes} | replies
    return [
        site
        for site in replies
        if any(
            decrypt_reply(site_names, release_id, site, candidate) is not None
            for candidate in (replies, completed)
        )
    ]
