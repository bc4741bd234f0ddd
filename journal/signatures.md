# Verifying a release's signatures

## Problem

A coordinator verifies one Ed25519 signature per site and release. At 40 sites that was 2.6 of the
3.5 ms of a mean assembly (CPU time, on the benchmark's traffic), and at 200 sites it is five times as
much. Threads shortened the wait, for 1.6 ms more CPU time, and called libsodium through an address
from a private module of PyNaCl.

## Roofline

A verification computes S·B − k·A. A library sees the key A once, so it spends 253 doublings and two
exponentiations, about 3,000 field multiplications. A coordinator sees the same keys in every release.
With tables of multiples of B and of each A, it needs 96 additions and a share of one inversion: about
700 multiplications.

## Options

One thread, busy machine.

| Option | µs per signature | Remark |
|---|---|---|
| OpenSSL, through `cryptography` | 105 | |
| libsodium, through PyNaCl's public API | 57 to 63 | Python threads did not [scale](assembly.md#threads) on such short calls |
| A batch equation | Not built | No dependency has one. It also accepts some signatures that a single check rejects, so a site could have a document published that analysts cannot verify |
| **Tables** | 16 to 19, of which 3 are Python | 0.3 ms and 61 KB per key, once per process |

Wrong guess: 8 µs, from a multiplication of 10 ns. It takes about 20 ns here, as libsodium's does.
Disabling GCC's vectorizer seemed to save a third, and BMI2 more. Alternating in one process, both
were within 3%.

## Why the project has curve arithmetic of its own

Neither library exposes a table for a public key, so `_curve.c` has the field and point arithmetic.
Hashing, scalar reduction and the validation of keys stay with `hashlib`, Python and libsodium. The risk
is bounded:

- Every input is public, so timing reveals nothing. Signing stays with OpenSSL.
- Nobody has to trust it. An analyst's `verify` uses libsodium alone. The coordinator's check only keeps
  a cheating site from having a document published that fails there.
- It checks libsodium's equation, and compares the encoded R. It also requires a key of prime order,
  which every honestly generated key has. So it accepts a subset of what libsodium accepts.
- The tests compare its points with libsodium's, on scalars at the limits of every window, and run both
  verifiers on unreduced scalars, points of small order and every single-bit change.
