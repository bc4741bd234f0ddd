# Readability review

A model that wrote none of the code made this review. It read commit `c9688fc`, and counted at
`5b0204c`. In 0.3.0 the commit protocol took 3,900 lines in 17 files. The aim for 0.4.0 was that a new
reader can explain it from the architecture page and six files, with 3,000 fewer lines in code that
gained no feature, and half the tuning constants. The first aim is met. The other two are not.

## The commit, from six files

The model read `docs/architecture.md` and the six files that it lists, 1,352 lines in all, and wrote
the account below before it opened anything else. The files were `protocol/messages.py`,
`coordinator/commit/attempts.py`, `coordinator/commit/driver.py`, `site/commit/responder.py`,
`site/state/transitions.py` and `protocol/seal.py`. The page itself describes the case of 39 sites, so
this shows that page and code together explain it, not that the code alone would.

> The coordinator logs each request with an attempt number and reserves its budget. Its leader sends
> one `Prepare` per batch to every site. A site logs its draws, its reservation and a vote that never
> changes, and answers from its applied state. The sites' votes are the decision: the coordinator
> logs none. If all are yes, it sends `Commit`. Each site logs its charge and then returns its signed
> values, encrypted under a key that needs a share from every other site's reply. The coordinator
> decrypts them, verifies the signatures and logs the document. If a vote is no, it sends `Abort`, and
> logs the refusal only after every site has refunded. No timeout aborts an attempt.
>
> If the coordinator's leader dies after 39 of 40 sites have committed, 39 sites are `committed` and
> one is `prepared`. No reply can be decrypted, because each lacks the 40th site's share. The new
> leader's `Driver` reads the open requests from the replicated state and starts each as `waiting`,
> with the same attempt number, once all 40 sites are connected. All 40 repeat their yes without a scan
> or a log entry. On the new `Commit`, the 39 log nothing for this attempt and encrypt the same values
> for the new batch; the 40th logs its charge. Each site has paid once. If the 40th is down, the
> release waits. If it has lost its vote in a rollback, it votes again; should that vote be no, the
> release is refused and the 39 keep their charges.

The account was then compared with the site's ledger, the coordinator's admission and numbering, and
`tests/faults/test_partial_commit.py`, whose four cases passed.

| Point at which the reader guessed | Guess | Result |
|---|---|---|
| The document's bytes. The page says that they are equal, but no file of the six renders one. | Equal | The test finds equal bytes on every replica and in a repeat. |
| What the analyst sees meanwhile | None made | 202, and the release finishes without another request. |
| Whether a timeout, a new policy or drift can undo the 40th site's yes | No | Right: `Ledger.commit` checks none of them. |
| Whether the loss of every coordinator replica differs | No | Right: the test runs both. |
| Whether the attempt keeps its number. The page said that floors "close" older incarnations. | Yes | Right. The sentence was misleading. |
| Whether the ledger changes state only through the tables | Yes | `ledger.py` looks up both tables, and asserts the draw's transition. |

The page now answers the second to the fifth. Nothing in the account was wrong, but it omitted three
things. Dropping the 40th site ends the wait, by superseding the attempt. A site that was rolled back
first stops serving until its steward restores it, and holds the attempt in doubt. A floor can also
refund a prepared attempt, without an abort call.

## Size

Lines are newlines in the `.py`, `.pyi`, `.c`, `.h`, `.js`, `.css` and `.html` files of
`src/stickystats`. The baseline is `ed8a1f3`, which is 0.3.0 (`2de056b`, 41,964 lines) after the move
into today's directories. A constant is a module-level, upper-case Python name whose value is a
number or arithmetic on numbers, found with `ast`. Defaults of fields and C macros are not counted.

| Area | Lines before | After | Constants before | After |
|---|---|---|---|---|
| `coordinator/commit` | 1,604 | 1,858 | 56 | 43 |
| `coordinator/server` | 1,527 | 1,387 | 45 | 24 |
| `runtime` | 4,526 | 4,519 | 90 | 83 |
| `store/scan`, `store/build` | 4,075 | 2,812 | 30 | 26 |
| The `where` parser | 767 | 658 | with `query` | |
| **No new feature for users** | **12,499** | **11,234** | **221** | **176** |
| `consensus` | 2,415 | 3,194 | 14 | 35 |
| `coordinator/api`, `coordinator/state` | 4,643 | 6,191 | 78 | 81 |
| `site` | 4,136 | 5,345 | 48 | 46 |
| The rest of `store` | 2,431 | 4,532 | 21 | 26 |
| `protocol`, `privacy`, the rest of `query` | 5,583 | 6,294 | 84 | 95 |
| `console` | 1,797 | 3,200 | 0 | 0 |
| `cli`, `client`, `cluster`, `steward`, others | 8,506 | 9,703 | 68 | 73 |
| **All** | **42,010** | **49,693** | **534** | **532** |

The division is model-labelled, by directory, and approximate. The first group was redesigned for
speed and for constant time, and code moved across the line in both directions. For example, the
removal of `runtime/reachability.py` (271 lines) counts there, and its replacement in `consensus` does
not. That group lost 1,265 lines, and the scan and the store's builder account for 1,263 of them.

A rough count of *tuning* constants takes the names with a time unit as a suffix, or with a word such
as `INTERVAL`, `TIMEOUT`, `RATIO`, `CACHE` or `BATCH`. It rose from 184 to 206. The coordinator's commit
and server fell from 48 to 32, while the choice of leader added 18 and the scan's deadline 9.

## Structure

| Check, and method | 0.3.0 | Now |
|---|---|---|
| Directories of over 15 source files, without `__init__.py` | 11, the largest with 36 | 9: `cli` 28, `query` 28, `consensus` 24, `cluster` 21, `protocol` 20, `coordinator/state` 18, `store/ingest` 18, `client` 16, `site/server` 16 |
| Import cycles: strongly connected components over every `import`, including those in functions and for types | 3 | 1, in `consensus`, and only under `TYPE_CHECKING`. Both cycles in `client` are gone. |
| Dead code: `vulture` over source, tests, benchmarks and examples; names that occur once in the JavaScript | | None in `src`. Its reports are commands, callbacks, documented API and fields of stored formats. Only tests and benchmarks call `sample_noise`, `encode_statistic` and a snapshot's `evaluate`. |
| Negotiation with old peers: a search for version numbers, "legacy" and "negotiate" | | None. What remains reads old logs and stores. |
| Hooks for planted bugs: the 38 targets of the simulator's 41 bugs, searched for short functions with one caller | | Two such functions, `could_be_opened` and `get_max_reported_attempt`. Each names a rule of the protocol, so both stay. |
| "Sealed" | Two meanings | One, after the renaming of a constant in the backup's encryption |
| † | Unexplained | Eight comments, explained on the architecture page but not in the source |

Attempt numbers are an incarnation and a counter, but that is not yet the only rule. `Readmit` is still
used after a rollback, the step between incarnations is random, and a clock bounds the number that a
site may report. `SkipAttempts` remains only to replay old logs.

## Two questions for a model that had not seen the project

In 0.7.0, such a model read `README.md` and `docs/architecture.md` (343 lines), and then only source. It answered both
questions. It wrote no function, so nothing has tested the second answer.

**Why do 39 of 40 sites' commits reveal nothing?** `Sealer.seal_batch` encrypts a site's values under the XOR of the
shares addressed to it, and discloses only the shares that it addresses to others. Shares come from `get_batch_id` and
the X25519 keys of `_derive_pair_key`, which the coordinator lacks. So each of 39 ciphertexts needs a share from the
40th reply, without which `open_replies` fails. `Responder._get_answer` seals only a batch that the applied log has
wholly committed, `read_values` returns only charged draws, and `seal_reply` takes the release ids and the one roster
from the site's own ledger. Votes (`_get_votes`) hold no value.

That took about 625 lines: `protocol/seal.py`, `site/commit/sealing.py`, `site/commit/responder.py`, and excerpts of
`site/state/draws.py` and `ledger.py`. The page gives the argument and names three of the functions, so the model
confirmed it in the code and did not discover it there. Nothing on the two pages misled it.

**Where does a new function go?** A composition of existing operations changes only `query/events/compiler.py`. A new
operation, such as `month`, also changes:

| Purpose | Files |
|---|---|
| Meaning, type, plan and cost | `operations.py`, `value_types.py`, `planning/planner.py` and `work.py` in `query/events` |
| Kernel | `elements.h` and `kernels.h` in `store/events/native` |
| Protocol version | `versions.py`, `coordinator/server/canonicalization.py`, `site/commit/votes/planning.py` |
| Tests and manual, named by the page and not opened | `tests/support/events/evaluator.py`, `docs/events.md` |

That took about 900 lines of nine files, and three rounds of searches that followed `year`. `compiler.py` and
`operations.py` were 588 of them. The page's recipe left four things to search for, and now states them:

- It did not name the three files for the protocol version. `get_required_version` sees only the kinds of statistics, so a
  new row in the table would not keep a new operation from an old site.
- `work.py` followed `store/events/native` in one sentence, but is in `query/events`.
- It named none of that directory's 19 files, and not the table of kernels.
- It required a change to `rendering.py`, whose default already writes a plain call.
