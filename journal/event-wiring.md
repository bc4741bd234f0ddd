# Connecting the event language

`query/events/` and `atlas/` are libraries that nothing calls yet. This entry lists what their callers must do.
The reasons are in [event-language.md](event-language.md).

## Schema

- `build_event_schema(patients, document)` takes a schema file's `events`, `observation_periods` and
  `max_events`. It does not read `excess_events`. Encoding, extension checks and fingerprints for tables are not
  written. `tables.py` imports `query/schema.py`, so move `EventTable` there if `Schema` is to hold it.
- An extension may add tables, columns and category values, and change `max_events`: no form depends on those.
  It must not add `end` to an existing table, nor change `observation_periods` once set, since an existing form
  would then have another meaning.

## Requests

1. Create one `Compiler(Graph(schema, vocabulary), code_sets, define, max_step_count, validates_codes)` per
   request, with `{}` for an absent field. Run it in a worker: `max_step_count` limits only the simplifier, and
   its other limits allow about 2 s, plus the expansions.
2. Keep today's path for a request without `code_sets` and `define` whose texts `parse_where` and
   `PredicateBuilder` accept. A property test shows that `compile_predicate` gives the same predicate, but it
   allows 48 levels of parentheses instead of 128, and checks codes against the vocabulary.
3. For a `where` or a case, `compile_predicate(text)` returns an ordinary predicate over the patients' columns and
   derived columns, whose names start with `#`. Pass it through `Normalizer` and `FilterEncoder`, both on
   `compiler.converter.simplifier`. If it has no derived column, encode it as today, with today's identity. The
   limit of 2,000 patterns per `where` must then be checked, as `decode_statistic` does.
4. For `column` and `by`, call `node = compile_value(format_column_name(name))`, and then
   `converter.declare_column(node, is_extensible=False)`. A derived column's bounds are unusable as a clamp, so
   require `lower` and `upper`, and always add the null cell. A code comes back as a `codes` column with at most one
   code. The values of a computed category are in no meaningful order.
5. Per statistic, sort its derived columns by name, look them up in `converter.nodes_by_column`, and put
   `encode_form(nodes, graph)` into a new field of the definition, which is omitted when there are none. Each name is
   `#` plus the node's digest in hex, so the form needs no names. Documents need other labels for such axes, and
   axes sort by digest and not by the analyst's names.
6. Call `check_event_work` once more on the nodes of all statistics together. Report `compiler.resolver.warnings`
   in the estimate. A request reads a missing table if `list_nodes` has that `Table`, or a period column.

`render_form` gives `code_sets`, `define` and one text per output, for descriptions, audit trails and
`request_format.py`. Parenthesize an output, or define it. It raises `TooLarge` above 1 MiB per expression, and the
text of a form that no compiler produced may not compile.

## Sites

- Decode with `decode_form(encoded, Graph(schema, vocabulary))`, with one `Graph` per release. Its step and code
  counters never reset, so do not keep one across releases, and decode equal bytes once. The coordinator should run
  the same calls before it admits a release, since nodes that its statistics share count again for each.
- Use the **snapshot's** tables, and the vocabulary that the coordinator used. The order of tied events depends on
  the table's columns, so a newer schema would put one noise on two true values. Another vocabulary is safe: it
  gives the same digests or a refusal.
- Check that the derived columns of the statistic are exactly the form's outputs. `PredicateConverter.declare_column`
  gives each one's `Column`, and its `schema` then serves `check_references` and `Restrictor`. A `HasCode` output is
  a boolean column.
- Cache expansions across releases by vocabulary, system and `SetExpression`. `Expander` caches within one only.

## Planner and kernel

- The event kernel computes the outputs, one value per patient. The existing scan does the rest.
- Evaluate in the order of `list_nodes`. A node without `fields` has one result per patient. The operand of a
  `Field` only gives its type. `tests/events/evaluator.py` is the reference, and `generator.py` makes inputs.
- `table[set]` is `Filter(Table, condition)`, in which `HasCode(Field, CodeSet)` is the condition, a conjunct, or each
  term of an `Or`. Adjacent filters are merged. The `CodeSet` node's `type` is the expansion: ranges of the sorted
  dictionary. ATLAS's drug eras select by `code` or `source_code`.
- A window on one index date is no `Window`. It is `InRanges(Linear(Field, value per patient))` in a `Filter`, with
  either sign on the field. Imports give a `Window` under a `Filter` whose source `is_single`.
- `exists` is `InRanges(Count)`. Every value fits an int64 within `node.type`'s bounds, and only `Quotient` needs
  128 bits. `SetDates` can give any date of the years 1 to 9999, so check its bounds before using 16-bit days.

## P9

`get_patient_work` bounds one patient's operations, assuming that a sort or a search costs 16 per event. These
weights are guesses: calibrate them on the kernel. Two points need care.

- It charges a window 16 per event for each column that has a bound. Bounds on both `start` and `end` need an
  algorithm near n log n, also for `first`, `min` and `count_distinct`. Circe can express that last case, and it is the
  hardest. If the kernel is slower there, raise the charge.
- It assumes that every operand of a union has `max_events` events, which is true only if their sets overlap. The
  limit of 100,000 per event is set so that 33 entry criteria with 33 of the costliest windows are valid. That is
  6.5 billion operations for one patient, far more than a delay can cover. The library's median is 72 and its maximum
  6,738. Counting disjoint sets and different tables once would tighten the bound, and changes no identity.

## OMOP

`atlas/omop.py` has the schema (`build_omop_document`), each column's CDM field, and the rules that a load must
apply. `tests/atlas/cdm.py` applies them in SQL, except that it keeps visit ids instead of ranks. The load must still
decide what happens to dates outside 1921 to 2099, to numbers beyond 10^8, and to more than 4 decimal places.
The patients' table has only what imports read: add categories for sex, race and ethnicity, to serve as axes.
`import_cohort(data)` takes ATLAS JSON only, so `--cohort` must recognise an import's output by itself.
