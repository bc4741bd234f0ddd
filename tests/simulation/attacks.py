"""What the holder of some sealed replies can try, in order to read a value (P1)."""

import struct
from contextlib import suppress
from functools import reduce
from itertools import accumulate, pairwise
from operator import xor

from cryptography.exceptions import InvalidTag

from stickystats.protocol import seal


def get_share(reply, recipient_index):
    offset = recipient_index * seal.SHARE_SIZE_BYTES
    return int.from_bytes(reply[offset : offset + seal.SHARE_SIZE_BYTES])


def get_ciphertext(reply, site_count):
    return reply[site_count * seal.SHARE_SIZE_BYTES :]


def decrypt_reply(site_names, release_ids, site, replies):
    """Return the values of `site` per release, under the key that `replies` give, or `None`.

    `replies` are by site name.
    """
    index = site_names.index(site)
    combined_share = reduce(xor, (get_share(reply, index) for reply in replies.values()))
    share_bytes = combined_share.to_bytes(seal.SHARE_SIZE_BYTES)
    cipher = seal._create_cipher(seal.get_batch_id(release_ids), site, share_bytes)
    parts, rows = seal.list_parts(len(site_names), len(release_ids)), []
    ciphertexts = seal.split_parts(get_ciphertext(replies[site], len(site_names)), len(parts))
    for indexes, ciphertext in zip(parts, ciphertexts, strict=True):
        with suppress(InvalidTag):
            plaintext = cipher.decrypt(ciphertext, None)
            sizes = struct.unpack_from(f"<{len(indexes)}I", plaintext)
            bounds = pairwise(accumulate(sizes, initial=4 * len(sizes)))
            rows += [plaintext[start + seal.SIGNATURE_SIZE_BYTES : end] for start, end in bounds]
    return rows or None


def open_partial_batch(site_names, release_ids, replies, substitutes):
    """Return the sites whose values can be read from an incomplete set of `replies`.

    `substitutes` holds replies to other batches, by site name, to replace the missing ones.
    """
    completed = {site: substitutes[site] for site in site_names if site in substitutes} | replies
    return [
        site
        for site in replies
        if any(
            decrypt_reply(site_names, release_ids, site, candidate) is not None
            for candidate in (replies, completed)
        )
    ]
