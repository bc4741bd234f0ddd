# Review of the native Ed25519 verification

A model that wrote none of the code reviewed `protocol/signature_tables.py` and `protocol/_edwards.c` at `7d078463`.
The x86-64-v3 clone has since been removed, and a shorter run of the tests passed again at `341cd22d`.
No person has reviewed them. The requirement is that the tables never accept a signature that libsodium rejects, since
analysts verify with libsodium. **The review found no defect.**

## Reading

| Part | Why it holds |
|---|---|
| Operands | The largest is 2z − c + 4p, whose limbs are below 2⁵² + 2⁵³ + 2¹⁵, and so below 2⁵⁴. Every subtrahend is a product, a constant or a coordinate, which is reduced. |
| Product | The largest column is below 77 × 2¹⁰⁸, so its carry is below 2⁶³·³. 19 times the last carry is below 2⁶³·⁶. The final carry adds under 2¹³ to limb 1. |
| Encoding | The quotient is 1 exactly if value + 19 ≥ 2²⁵⁵, which suffices for a value below 2p. |
| Digits | Scalars have 253 bits, so the last digit is at most 32 of 128 for the base, and 8 of 16 for a key. Neither carries. The 33rd byte is padding. |
| Shared inversion | The addition law is complete on the curve, and only valid keys get a table. So no z is 0, and one signature cannot change another's result. |
| Acceptance | S is reduced, k is reduced as in libsodium, and R is compared as bytes with a canonical encoding. With a key of prime order, or with a component of order 2, the only small R are the two that are excluded. |
| Cache | A table is immutable, and keyed by all bytes of its key. Eviction is not thread-safe, but a worker process verifies one document at a time. |

## Differential tests

They ran on three builds with different seeds: the x86-64-v3 clone, the default clone, and a build with
AddressSanitizer and UndefinedBehaviorSanitizer. The library was that of PyNaCl 1.6.2. Points were constructed with a separate
implementation in Python integers.

| Input | Cases in all builds | Compared with | Disagreements |
|---|---|---|---|
| Extreme limbs, and products beside 0, p and the limbs' boundaries | 1,127,070 | Python integers | 0 |
| Every digit in every window, carry chains, doublings and sums of zero | 151,785 | libsodium's scalar multiplication | 0 |
| Valid signatures | 150,000 | libsodium | 0 |
| Flipped bits, wrong lengths and S + nL, mixed with valid signatures | 187,500 | libsodium | 0 |
| All 8 torsion components in the key and in R, zero secrets and non-canonical encodings | 90,720 | libsodium | 0 |
| Keys with y near 0 or p | 474 | libsodium | 0 |
| Keys with a component of order 2, forced past the key check (two builds) | 4,864 | libsodium | 0 |
| More keys than the cache holds | 3,900 | libsodium | 0 |

libsodium accepted 1,124 of the torsion cases, and the tables 144 of those; the others took the fallback.
Arguments of a wrong type or size raised errors, and tables of random bytes caused no sanitizer report.

## Not covered

Other compilers than GCC, other architectures than x86-64, and older versions of libsodium. The console verifies with the
browser's Ed25519, which was not compared. Tests cannot exclude a rare carry bug: that rests on the bounds above.
