"""A schema extension must not change which of a patient's events `first` and `last` select.

Events with equal dates are ordered by their other columns, by `sort_rank` and then by name. Added
columns rank after those of every table, so they also come last in a union.
"""

from itertools import combinations

from msgspec.structs import replace

from stickystats.query.events.value_types import can_unite_columns
from stickystats.query.schema.event_tables import DATE_COLUMNS, get_order_key
from stickystats.query.schema.model import Column, InvalidSchema, Schema

_Columns = dict[str, Column]


def rank_added_columns(old: Schema, new: Schema) -> Schema:
    """Return `new`, an extension of `old`, with the ranks that keep the order of events.

    All ranks stay 0, which is not encoded, while the added names sort after the existing ones.
    """
    old_tables, new_tables = _index_columns(old), _index_columns(new)
    max_rank = max((column.sort_rank for column in old.list_all_columns()), default=0)
    needs_rank = max_rank > 0 or any(
        added_name < max(columns, default="")
        for name, columns in old_tables.items()
        for added_name in new_tables.get(name, {}).keys() - columns.keys()
    )

    def rank_column(table_name: str, column: Column) -> Column:
        if table_name not in old_tables or column.name in DATE_COLUMNS:
            return replace(column, sort_rank=0)
        previous = old_tables[table_name].get(column.name)
        return replace(column, sort_rank=previous.sort_rank if previous else max_rank + needs_rank)

    tables = tuple(
        replace(table, columns=tuple(rank_column(table.name, it) for it in table.columns))
        for table in new.tables
    )
    return replace(new, tables=tables)


def check_union_extension(old: Schema, new: Schema) -> None:
    """Raise InvalidSchema if a union gains or loses a column that orders its events by another."""
    old_tables, new_tables = _index_columns(old), _index_columns(new)
    changed_tables = {
        table
        for table, columns in old_tables.items()
        if not all(can_unite_columns(it, new_tables[table][it.name]) for it in columns.values())
    }
    for pair in combinations(old_tables, 2):
        if changed_tables.isdisjoint(pair):
            continue
        before = _list_union_columns(*(old_tables[table] for table in pair))
        after = _list_union_columns(*(new_tables[table] for table in pair))
        existing_names = old_tables[pair[0]].keys() & old_tables[pair[1]].keys()
        names = sorted(existing_names & {*before, *after}, key=(before | after).__getitem__)
        for name in names[:-1]:
            if (name in before) != (name in after):
                raise InvalidSchema(
                    f"the column {name!r} of the event tables {pair[0]!r} and {pair[1]!r} must "
                    f"keep {'equal' if name in before else 'different'} systems, since a union "
                    "has it only if they are equal, and orders events by it, so `first` and `last` "
                    f"could select another {names[-1]!r}; declare a pattern instead"
                )


def _index_columns(schema: Schema) -> dict[str, _Columns]:
    """Return each table's columns, without the dates."""
    return {
        table.name: {it.name: it for it in table.columns if it.name not in DATE_COLUMNS}
        for table in schema.tables
    }


def _list_union_columns(first: _Columns, second: _Columns) -> dict[str, tuple[int, str]]:
    """Return the order key of each column that a union keeps."""
    return {
        name: max(get_order_key(column), get_order_key(second[name]))
        for name, column in first.items()
        if name in second and can_unite_columns(column, second[name])
    }
