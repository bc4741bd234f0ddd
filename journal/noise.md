# Noise, intervals and document rendering

Figures are from one core of a shared 32-core AMD EPYC, Python 3.11, best of five unless a range is
given. Other load moved them by up to 40% between runs.

## Problem

Golden vectors freeze the sampler and the document bytes, so neither can be made faster later by a
change of algorithm. A 20,000-cell histogram at 40 sites needs 800,000 values, within a p99 of about
100 ms. The aim was 100 ns a value, and 15 µs for a one-value draw.

## Sampler

All options use the same rejection method (Canonne, Kamath and Steinke). Discrete Laplace, scale 10:

| Option | Per value, of 20,000 | One-value draw |
|---|---|---|
| Python with `Fraction`, keyed (kept as the tests' reference) | 38 µs | |
| Python with integers, unkeyed Mersenne Twister | 3.1 µs | |
| NumPy with masks, unkeyed PCG64 | 340 ns | 80 µs |
| C, SHAKE-256 keystream (commit 8daac10) | 97 ns | 5 µs |
| **C, HMAC and ChaCha20 keystream** | **65 ns** | **8 to 13 µs** |

The Gaussian at σ = 100 took 118 ns with SHAKE-256 and takes 71 to 89 ns. The slowest parameters are
those with almost no noise (rho = 100: 160 to 170 ns), since half of all zeros are rejected.

- NumPy pays a call per rejection round, which ruins the common one-value draw, and the Gaussian's
  acceptance test needs more than 64 bits.
- Wrong guess: SHAKE-256 at 1.4 ns a byte. It took 3.2 ns (SHAKE-128: 2.6 ns), half of the total. For 300 KB
  ChaCha20 took 347 µs and AES-CTR 332 µs; for 128 bytes, 5.6 µs and 8.2 µs. ChaCha20 also needs no hardware
  support. The price is about 5 µs on a one-value draw, which is small beside the site's signature (43 µs).
- The C module holds no cryptography. It reads a buffer and reports if that was too short; the caller
  then extends the stream and starts again. A low estimate of the size cost 277 ns a value at σ = 2,
  so the estimate is generous for small scales. It cannot change a value.
- Bernoulli trials compare one byte at a time by multiplication, so they need no division, and a value
  reads 10 to 26 bytes. Rounding the scale up to 24 bits keeps every product within 128 bits.
- Values read one stream in order. A stream per cell would allow random access, which nothing needs,
  at one 64-byte block or more per value.
- Not tried: alias or inverse-CDF tables. They are inexact with finite entries, and need a table per scale.

## Intervals

- The normal approximation covers 93.7% of one Laplace value. The exact tail of a sum of n discrete
  Laplace values is a finite sum of n terms (`tails.py`). With Newton steps in `decimal` a margin takes
  0.5 ms at 40 sites and 12 ms at 1,000, once per cost. `decimal` is correctly rounded; the C library's `exp`
  is not, and one differing last bit could move a margin, and so a document, by 1.
- Means use Fieller's interval with the margin of one pooled sum as its radius.
- Variances were simulated over 572 combinations of network, shape and size, 40,000 trials each (standard
  error 0.1%). The first attempt applied Fieller at the estimated mean and widened the upper bound by the
  mean's squared error. It **under-covered**: 93.2% at worst, for data near a clamp, with the misses on
  the lower bound, the side assumed safe. The estimated mean also sets the noise's weights. The hull over
  the mean's estimate and bounds gives 94.8% at worst, as the means do on those networks (94.8%), and
  raises the median from 96.0% to 97.4%.

## Documents

| Rendering of 800,000 counts | Per number |
|---|---|
| `tolist` and msgspec | 25 to 30 ns |
| C, a digit at a time (commit 3aff55c) | 10.8 ns |
| **C, eight digits in a word, without a branch** | **6.8 ns** |

The last step also took sums from 16 to 10 ns, but decimals from 18 to 26 ns; a mean has two sums per
decimal. A second reason for C is that fixed-point output depends on no library's float formatting.

Compression of the 4.1 MB histogram: zstd level 3, 33 ms and 1.55 MB; level −1, 14 ms and 2.64 MB;
level 1, 12 to 18 ms and 1.49 MB; level 1 with a 2¹⁰-entry hash table, 8 ms and 1.53 MB. Matches in
noisy digits are accidents, so the entropy coder does the work. Alternating the last two, assembly took
52, 58 and 60 ms against 50, 50 and 45 ms.

| Document (range of three runs) | Assemble | Verify | JSON | Stored |
|---|---|---|---|---|
| One count, 40 sites | 5.7 to 7.6 ms | 6.1 to 7.0 ms | 9.7 KB | 3.5 KB |
| One count, 200 sites | 26 to 35 ms | 25 to 29 ms | 47 KB | 15 KB |
| 50 means, 40 sites | 19 to 23 ms | 21 to 25 ms | 143 KB | 36 KB |
| 20,000 counts, 40 sites | 45 to 56 ms | 92 to 130 ms | 4.1 MB | 1.5 MB |
| 20,000 means, 40 sites | 162 to 191 ms | 560 to 700 ms | 20 MB | 9.1 MB |
| 20,000 variances, 40 sites | 215 to 268 ms | 600 to 770 ms | 31 MB | 13 MB |

Signature checks are about 80% of a one-count document: 107 µs each in OpenSSL, against 62 µs in
libsodium. A change of library would alter no byte.
