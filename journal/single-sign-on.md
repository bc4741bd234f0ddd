# Single sign-on

**Problem.** An analyst needed a token from an administrator, which never expired by default. `ada` and `Ada` were two
analysts with two quotas, and a steward's block of one missed the other.

The options below were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a call carries | A random token whose hash is replicated. A plain token takes the same single dictionary look-up as before, and a session one more. | The provider's JWT: a signature check per call, no revocation, and `Admit` could not check it again when it is applied. |
| Who calls the provider | The coordinator, for both flows | The browser and the command: the CSP would name the provider, the provider would need CORS, and the API would accept ID tokens from callers, which needs a replay cache. |
| State of a sign-in in progress | The caller holds the PKCE verifier, and the nonce is its hash | A replica's memory fails at a failover. The log would let anonymous callers write to disk. |
| Signing keys | Fetched for each sign-in | A cache needs a refresh rule for unknown ids, and trusts a withdrawn key until it expires. Sign-ins are rare. |
| Settings | Replicated, set by the operator | Files per replica can differ, and a change could not end the sessions atomically. An administrator's call would let API users choose a URL that replicas fetch. |
| Revocation of an account | Each account has a token hash, at first with no known preimage, and its state gates sign-in | A second state would need its own suspension, confirmation and repair through the sites. |
| A sign-out after a rollback | A cold start or an epoch ends all sessions | Sending sign-outs to the sites, as for tokens: any analyst could push real revocations out of their list of 16,384. |
| Equal names | A key from Unicode 3.2 and a table of homoglyphs, under `rules_version` 2 | The current `unicodedata` is version 14 in Python 3.11 and 16 in 3.14, so replicas could diverge. Dropping punctuation would merge `a-1-1` and `a-11`. |

The key of every code point is the same in Python 3.11.7 and 3.14.8, and a test pins their digest. Importing Authlib took
160 ms in a new interpreter, so a replica does that on a thread, at its first sign-in.

**Cost to a release.** Three alternating runs of one call through the router and both token checks, with an empty handler,
took 13.26, 8.36 and 8.27 µs before, and 8.58, 8.55 and 8.66 µs after. The replica's CPU time per repeat, from one
connection, was 575, 526, 479 and 572 µs before, and 595, 611, 550 and 513 µs after. That machine had a load of 52 on 32
cores, so the second comparison is inconclusive.

**Wrong guesses.** An administrator's change was first logged after its response. A disconnect cancels the handler but not
the entry, so such a change left no record.

The soft hyphen is a format character today, but a dash in Unicode 3.2. The first key therefore kept it,
and `ad\u00ada` evaded a block. It is now listed explicitly.

**Not solved.** Sites know a payer only by name. If a rollback loses an account and the provider renames its user, the
charges stay with the old name. A name derived from the subject would fix that, but stewards could not read it.
