# The seal

## Problem

The coordinator collects replies one at a time, and its operator may cheat. No reply may be
readable before the last site has committed. At 200 sites one release has 39,800 shares, so a
Python operation per share is too slow for 100 releases a second.

## Construction

- Pair key: SHA-256 over the X25519 secret, the roster id and both names, derived once per roster.
- Shares: one keyed BLAKE2s of the release id per pair. Its two 16-byte halves are the two directions.
- Site key: SHA-256 over the XOR of the incoming shares, the release id and the site's name.
- Reply: a format byte, the outgoing shares, and AES-SIV of the Ed25519 signature and the values.

The signature is inside the ciphertext: outside, it would let the coordinator test guesses of a
small count before the last reply.

## Options

One thread on a busy 32-core machine, best of 5 or 7 runs.

| Step | Option | Time |
|---|---|---|
| One site's shares, 200 sites | HMAC-SHA-256 per direction | 1,317 µs |
| | **Keyed BLAKE2s per pair** | 161 µs |
| XOR of all shares, 200 sites | One Python integer per share | 17,915 µs |
| | One Python integer per reply | 752 µs |
| | **NumPy reduction** | 44 µs |
| Key set-up and encryption of 72 B; 8 KB; 160 KB | AES-GCM-SIV | 3.6; 25; 490 µs |
| | **AES-SIV** | 4.3; 13; 173 µs |
| | AES-GCM | 1.8; 2.9; 18 µs |

The first version used AES-GCM-SIV, on the guess that the newer mode is faster. In the OpenSSL
that `cryptography` bundles it is almost 3 times slower on large replies. Plain GCM is 10 times
faster there, but a site has one key per release and no safe source of nonces across rollbacks, so
two different replies to one release would reuse a keystream.

## Result

| Sites | Values | Derive pair keys | Seal, with signing | Open all, without verifying |
|---|---|---|---|---|
| 40 | 1 | 2.1 ms | 79 µs | 0.37 ms |
| 40 | 20,000 | | 432 µs | 15 ms |
| 200 | 1 | 8.3 ms | 148 µs | 1.4 ms |
| 200 | 20,000 | | 450 µs | 61 ms |

Opening a small release costs 7 µs a site, mostly key derivation and cipher set-up. Verifying a
signature took over 100 µs; [assembly.md](assembly.md) has what followed and the 32-bit format.

`1ecebb3` decrypted a reply of more than 2,048 values in counter mode, and checked the tag only after a
signature had failed. That cut opening from 4.5 to 1.7 ms of CPU at 40 sites and 20,000 values. It was
removed before any release: it reimplemented half of RFC 5297, processed unauthenticated plaintext, and
left the reply's integrity to an argument about the signature. Every reply now goes through the
library's authenticated decryption, a large one on 3 threads.

## Limits

- A reply that does not decrypt cannot be attributed: its ciphertext or any of the other sites'
  shares may be wrong. `InvalidReply` then names every site.
- The site that has not replied can compute its own shares. With the coordinator's help it reads
  a release that it then withholds. Every other site has committed and charged by then.
