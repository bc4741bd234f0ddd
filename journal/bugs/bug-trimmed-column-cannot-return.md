# A deleted OMOP column could never be added again

Found by an independent tester (a model). An extension could not add `measurement.unit`, since it sorts before `value` and would have reordered
events. The advised other name has no source in an OMOP export, and ATLAS definitions cannot read it.

**Cause.** The order of events depended on names alone, so the only way to keep it was to refuse a name.

**Fix.** The coordinator gives such a column a `sort_rank` above every earlier one, and events are ordered by rank, then name. The rank is part of the
schema, so a snapshot's order does not depend on the schema's history, and schemas that 0.7.0 extended keep theirs. Stores keep their layout,
since no kernel takes the order of tied events from it.

**Wrong guess.** A rank per table seemed enough. But a union takes the highest rank of each column, so ranks must rise across all tables.

**Rejected.** An option that accepts the reordering: saved cohorts would select other events.

**Cost.** Every site of the roster needs version 0.8.0 for such an extension.

**Tests.** `test_added_columns_follow_the_existing_ones`, and `test_extension_keeps_the_order_of_events`, which used to expect the refusal.
