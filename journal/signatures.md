# Verifying a release's signatures

## Problem

A coordinator verifies one Ed25519 signature per site and release. At 40 sites that was 2.6 of the
3.5 ms of a mean assembly (CPU time, on the benchmark's traffic), and at 200 sites it is five times as
much. Version 0.2.0 shortened the wait with native threads, which called libsodium through an address
from a private module of PyNaCl.

## Roofline

A verification computes S·B − k·A. A library sees the key A once, so it spends 253 doublings and two
exponentiations, about 3,000 field multiplications. A coordinator sees the same keys in every release.
With tables of multiples of B and of each A, it needs 96 additions and a share of one inversion: about
700 multiplications.

## Options

Median ms of 60 calls, with CPU time in parentheses. The options alternated in one process on 16 shared
cores, with 8 ms of sleep before each call.

| Option | 40 signatures | 200 signatures |
|---|---|---|
| Native threads, 8, on `nacl._sodium` (0.2.0, `903c337`) | 1.0 (4.7) | 3.0 (18.0) |
| A table per key, in `_curve.c` (`89a584f`) | 1.1 (1.1) | 4.9 (4.9) |
| PyNaCl's public API, 1 thread | 3.4 (3.4) | 16.9 (16.9) |
| The same, 2 Python threads | 2.1 (3.8) | 9.3 (17.9) |
| **The same, 3** | 1.8 (4.1) | 6.9 (18.9) |
| The same, 4 | 1.8 (4.6) | 6.0 (19.6) |
| The same, 8 | 2.9 (6.8) | 11.6 (30.2) |

`VerifyKey` costs 1% more than `nacl.bindings`. OpenSSL, through `cryptography`, took 105 µs a signature
where libsodium took 60. No dependency has a batch equation. It would also accept some signatures that a
single check rejects, so a site could have a document published that analysts cannot verify.

## Decision in 0.3.0 to 0.6.0

`VerifyKey` on at most 3 threads, for coordinators and analysts alike. Against 0.2.0, a count's assembly
at 40 sites takes 0.9 ms longer, and 0.6, 1.5 and 1.8 ms in three runs on a busier machine. At 200 sites
it takes 5 to 8 ms longer, with about the same CPU time. In return there is no native code and no
private import.

## Why the tables were removed

Neither library exposes a table for a public key, so `89a584f` added 311 lines of field and point
arithmetic. They saved 2.3 ms of CPU per release at 40 sites and 12 ms at 200, for 61 KB per key. Their
tests agreed with libsodium, and every input was public.

They were removed before any release. Carry bugs in field arithmetic can be too rare for random tests,
and nobody had audited this implementation. The coordinator and the analyst also had different
verifiers: where they disagreed, a charged release would never be published, or would fail `verify`.

## Wrong guesses

- That Python threads do not [scale](assembly.md#threads) on calls of 60 µs. Eight do not, but three
  nearly halve the time.
- 8 µs a signature with tables, from a multiplication of 10 ns. It took about 20 ns, as libsodium's does,
  and a signature 16 to 19 µs with warm caches.
- Disabling GCC's vectorizer seemed to save a third of that, and BMI2 more. Alternating in one process,
  both were within 3%.

# The tables return, in 0.7.0

## Problem

In a drain at 40 sites, libsodium was 29% of the coordinator's `perf` samples, and two thirds of its workers'. At 1,000 sites
it is 7 cores for 100 releases a second. The rest of the profile is flat.

## Options

| Option | Result |
|---|---|
| More workers | They were already spread. That shortens the wait, but saves no CPU time. |
| A library's batch equation | No dependency has one. It also accepts signatures whose R has a component of small order, which libsodium rejects, so a cheating site could have a document published that no analyst can verify. Not built. |
| One signature per site and batch, with Merkle proofs beside a new format | By estimate it saves all of the verification, 38 µs per site, and most of a light document's bytes. But `sites[].signature` is part of the fixed interface, a saved document would no longer verify by itself, and a lineage pins its format, so existing datasets would gain nothing. Not built, and still the better design for a new format. |
| **A table per key, which can only accept** | 17.5 µs a signature against 66, Python included, at 40 and at 1,000 keys (busy machine, alternating in one process) |

A light release at 1,000 sites now takes 21 to 29 ms to assemble on a busy machine, and 2 to 4 ms to open. A worker without
tables took 68 to 83. [coordinator-cpu.md](coordinator-cpu.md) has the gain on a running network.

## The two reasons for the removal

- **Two verifiers could disagree.** Now libsodium decides every signature that the tables do not accept, so they cannot
  hold a release back. They accept only keys of prime order, and only by the strictest rule. Analysts use libsodium alone.
- **Unaudited arithmetic.** A second model has reviewed it and found no defect, but no person has audited it. A wrong acceptance needs a wrong result that equals R, which only the key's
  owner can steer; the damage is a document that fails `verify`, and no secret is ever an input. No carry depends on a branch,
  each function states its limb bounds, and a test multiplies at those bounds. Every table entry is compared with libsodium.
  90,000 signatures with torsion components and non-canonical encodings agreed with it under ASan and UBSan
  (`SIGNATURE_FUZZ_ROUNDS=1500 make sanitize`).

## Tried and dropped

Median µs per signature in the C code alone, alternating, on a busy machine.

| Variant | µs | Per key |
|---|---|---|
| **Windows of 5 bits** | 19.0 to 20.5 | 96 KiB |
| 6; 7; 8 bits | 18.5; 17.0; 15.2 | 161; 278; 480 KiB, in every worker, for up to 1,000 keys |
| A clone for x86-64-v3; no vectorizer | 20.5; 20.1 | |

The first version built all 40 tables in a worker's first job, and the slowest of 305 light assemblies took 24 ms against a
median of 4.7. A call now adds one table per 16 signatures. Four signatures at once in AVX2 might halve the rest, and were not
tried: that is more arithmetic to audit.
