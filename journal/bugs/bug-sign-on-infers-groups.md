# Sign-on kept a removed administrator, demoted a real one, and refused valid providers

**Found by** trials against a mock provider (a model).

**Cause.** The code had two outcomes, groups and failure. An absent claim counted as no group, although Entra ID replaces
it with a reference above 200 groups. A userinfo refusal counted as a failure, although AD FS always sends one. And the
libraries validated every claim, header parameter and key, including those that nothing reads.

**Fix.** `fetch_claims` returns only stated groups; anything else raises before an entry is logged. `id_tokens.py` passes
the libraries only what sign-on relies on. Userinfo is called for a name only if the subject has no account.

| For an absent claim and a 401 from userinfo | Result |
|---|---|
| A failure, as before | A user whom AD FS removed from every group keeps the role. |
| End the sessions, and keep the role | That user's token for scripts stays an administrator's. |
| Record which source last listed the groups | Exact, but adds a replicated field, which a rollback can lose. |
| The provider has no more claims (chosen) | A provider that wrongly refuses a token that it has just issued demotes the user until the next sign-in. |

A distributed claim is not fetched: Entra ID's source is its own API, which needs another token. A setting for the
client's authentication method was rejected, because a retry with the other method needs no operator. `at_hash` is no
longer checked: both tokens come in one response, and the `sub` of userinfo is compared.

A device poll during an outage first looked like the client's bug. But a client rightly sends a 503 to the next replica
at once, so the coordinator now answers `slow_down`.

**Test.** `tests/sign_on/test_provider_forms.py`.
