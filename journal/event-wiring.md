# The path of an event request

The language is in [event-language.md](event-language.md). This entry records how requests, sites and clients use it.

## The canonical statistic

A definition gets one field, `events`, which is omitted without derived columns, so no earlier identity changed. It
holds the graph, the stored columns that it reads (`inputs`), and each node's type. The last two follow from the graph
and the schema, and sites verify them. Declaring them lets the ledger check a policy without decoding a graph, and lets
an audit report or an offline client describe a statistic without a schema.

**The event part of a filter is one boolean column.** The first plan kept each tested value as a derived column of an
ordinary predicate. Reading the codec showed three problems: open ranges are ±2^63, which neither `parse_units` nor a
date can encode; a derived category needs a restriction after a schema extension; and a derived code needs a code index
in the scan. One boolean has none of them. The price is that the decision-table normal form no longer sees inside that
part, so `a AND b OR NOT a AND c` and its product of sums are two statistics. The specification does not equate them.
Conjuncts on patients' columns alone stay outside, and keep their normal form, restriction and zone skipping.

An axis on a code is lowered, at the site, to an integer `least(if(has_code(…), 0), …)`. So every derived column is a
scalar, and the scan needs no new kind of axis. Its work is linear in the listed codes, hence the limit of 256.

## Where a site validates

| Option | Outcome |
|---|---|
| On the event loop | Rejected: the limits allow about 2 s, and expansion reads the vocabulary's pages. |
| In the check workers, as for restrictions | Rejected: the vote waits for the coordinator's next prepare, and the scan would decode the graph again. |
| In the draw job, before the scan | Chosen: one decode and no resend. A missing vocabulary is the job's ordinary "retry". |

These were not timed against each other. The chosen one holds the GIL while it decodes. A request that the ledger refuses
first is logged with an unchecked graph, so descriptions must accept any bytes; a mutation test covers that.

Every event release is heavy, and a front end never canonicalizes one, so plain counts do not wait for either. A request
without definitions tries the old grammar first, which keeps its speed and limits.

## Names

A client cannot compute a digest without the schema and the vocabulary, and axes sort by digest. Keeping the request's
order would have charged `by=[a, b]` and `by=[b, a]` twice. A second call for the names would canonicalize twice. So the
response has a header with the permutation. Several `cases` axes sort by their encoding for the same reason; sites do not
enforce that order, because a restriction must keep the cells where they are.

A release that is read by id calls those axes `case_a` and `case_b`, not `case` and `case_2`. With equal names, a script
would silently swap exposure and outcome for about half of all requests.

The console hashed `JSON.stringify(definition)`. A graph can hold integers above 2^53, so it now hashes the exact text.

## The first working commit

`98079153` is the first commit at which events worked from end to end, on a running cluster and against the reference
evaluator. The work on speed in [event-speed.md](event-speed.md) came after it.
