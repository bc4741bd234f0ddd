"""Queries in the event language, each with several equivalent forms of DuckDB's SQL.

The sets a, b and c are drawn from the named groups of concepts. In SQL, each is a view of
(id, day, code, value), and `entry` has the first day of each patient's events in a.
"""

from typing import NamedTuple


class Query(NamedTuple):
    name: str
    groups: str
    text: str
    sql_forms: list[str]  # Each returns one row per matching patient, with `value` for `edges`.
    edges: tuple[int, ...] = ()


def _select_patients(source):
    return [
        f"SELECT DISTINCT id FROM {source}",
        f"FROM patients SEMI JOIN (FROM {source}) USING (id)",
    ]


def _format_window(outer, inner, low, high):
    return (
        f"{inner}.id = {outer}.id AND {inner}.day BETWEEN {outer}.day + {low} AND {outer}.day "
        f"+ {high}"
    )


def _join_entries(inner, low, high, aggregate=""):
    join = f"entry JOIN {inner} ON {_format_window('entry', inner, low, high)}"
    return f"SELECT entry.id, {aggregate} FROM {join} GROUP BY entry.id"


def _list_event_filters(outer, inner, low, high, is_negated=False):
    """Return forms of the (id, day) of `outer` that have an event of `inner` in the window."""
    window, negation = _format_window("o", "i", low, high), "NOT " * is_negated
    is_found = f"{negation}coalesce(previous >= day + {low}, false)"
    return [
        f"FROM {outer} o WHERE {negation}EXISTS (FROM {inner} i WHERE {window})",
        f"FROM {outer} o {'ANTI' if is_negated else 'SEMI'} JOIN {inner} i ON {window}",
        f"SELECT id, day FROM (SELECT o.id, o.day, i.day AS previous FROM {outer} o ASOF "
        f"{'LEFT' * is_negated} JOIN {inner} i ON i.id = o.id AND o.day + {high} >= i.day) "
        f"WHERE {is_found}",
        "SELECT id, day FROM (SELECT *, max(seen) OVER (PARTITION BY id ORDER BY position, seen "
        "ROWS UNBOUNDED PRECEDING) AS previous FROM (SELECT id, day, day AS position, day AS seen "
        f"FROM {inner} UNION ALL SELECT id, day, day + {high}, NULL FROM {outer})) "
        f"WHERE seen IS NULL AND {is_found}",
        *[f"SELECT o.id, o.day FROM {outer} o JOIN {inner} i ON {window}"] * (not is_negated),
    ]


def _list_distinct_ids(forms):
    return [f"SELECT DISTINCT id FROM ({form})" for form in forms]


def _build_new_user_query(groups):
    return Query(
        "first event with a window",
        groups,
        "exists(facts[b] x WHERE x.start BETWEEN entry.start - 365 AND entry.start)",
        [_join_entries("b", -365, 0), *_list_event_filters("entry", "b", -365, 0)[:3]],
    )


def _build_any_entry_query(groups, low, high):
    return Query(
        "any event with a window",
        groups,
        f"exists(facts[a] e WHERE exists(facts[b] x WHERE x.start - e.start BETWEEN {low} "
        f"AND {high}))",
        _list_distinct_ids(_list_event_filters("a", "b", low, high)),
    )


_HIGH_C = "(FROM c WHERE value > 250)"
_BEFORE_ENTRY = "entry JOIN b ON b.id = entry.id AND b.day < entry.day"
_ERA_STARTS = (
    "SELECT *, coalesce(day - lag(day) OVER (PARTITION BY id ORDER BY day) > 90, true)::INT AS "
    "is_first FROM {}"
)
QUERIES = [
    Query("exists", "rare", "exists(facts[a])", _select_patients("a")),
    Query("exists", "common", "exists(facts[a])", _select_patients("a")),
    Query("exists", "class", "exists(facts[a])", _select_patients("a")),
    Query(
        "count",
        "visit",
        "count(facts[a])",
        ["SELECT count(*) AS value FROM a GROUP BY id"],
        (1, 2, 5, 10, 100),
    ),
    Query(
        "value above a limit",
        "lab",
        "exists(facts[a] x WHERE x.value > 300)",
        [
            *_select_patients("a WHERE value > 300"),
            "SELECT id FROM a GROUP BY id HAVING max(value) > 300",
        ],
    ),
    Query(
        "one set without another",
        "common moderate",
        "exists(facts[a]) AND NOT exists(facts[b])",
        [
            "SELECT id FROM a EXCEPT SELECT id FROM b",
            "FROM (SELECT DISTINCT id FROM a) ANTI JOIN b USING (id)",
            "FROM (SELECT DISTINCT id FROM a) ANTI JOIN (SELECT DISTINCT id FROM b) USING (id)",
        ],
    ),
    Query(
        "last against first",
        "moderate common",
        "last(facts[b]).start > entry.start + 365",
        [
            "FROM entry JOIN (SELECT id, max(day) AS x FROM b GROUP BY id) USING (id) "
            "WHERE x > day + 365",
            "FROM entry SEMI JOIN b ON b.id = entry.id AND b.day > entry.day + 365",
            _join_entries("b", 366, 99_999),
        ],
    ),
    _build_new_user_query("common lab"),
    _build_new_user_query("rare common"),
    Query(
        "new users with three criteria",
        "moderate common lab",
        "exists(facts[b] x WHERE x.start BETWEEN entry.start - 365 AND entry.start) AND "
        "NOT exists(facts[b] x WHERE x.start < entry.start - 1000) AND "
        "exists(facts[c] x WHERE x.value > 250 AND x.start - entry.start BETWEEN -180 AND 30)",
        [
            f"FROM entry SEMI JOIN b ON {_format_window('entry', 'b', -365, 0)} ANTI JOIN b y ON "
            f"y.id = entry.id AND y.day < entry.day - 1000 SEMI JOIN {_HIGH_C} x ON "
            + _format_window("entry", "x", -180, 30),
            "FROM (SELECT id, e.day FROM entry e JOIN b USING (id) GROUP BY ALL HAVING "
            "bool_or(b.day - e.day BETWEEN -365 AND 0) AND min(b.day) >= e.day - 1000) o "
            f"SEMI JOIN {_HIGH_C} x ON {_format_window('o', 'x', -180, 30)}",
        ],
    ),
    Query(
        "days to an outcome",
        "common outcome",
        "first(facts[b] x WHERE x.start > entry.start).start - entry.start",
        [
            _join_entries("b", 1, 99_999, "min(b.day - entry.day) AS value"),
            "SELECT b.day - e.day AS value FROM entry e ASOF JOIN b ON b.id = e.id AND "
            "e.day < b.day",
        ],
        tuple(range(0, 2161, 180)),
    ),
    Query(
        "last value before entry",
        "moderate lab",
        "last(facts[b] x WHERE x.start < entry.start).value > 200",
        [
            f"SELECT b.id FROM {_BEFORE_ENTRY} GROUP BY b.id HAVING {aggregate} > 200"
            for aggregate in (
                "max((b.day::BIGINT * 1000000 + code) * 65536 + value) % 65536",
                "arg_max(value, (b.day, code, value))",
            )
        ],
    ),
    Query(
        "greatest value after entry",
        "common lab",
        "max((facts[b] x WHERE x.start BETWEEN entry.start AND entry.start + 365).value)",
        [_join_entries("b", 0, 365, "max(value) AS value")],
        (0, 100, 150, 200, 300, 1000),
    ),
    Query(
        "observation and age at entry",
        "common",
        "entry.start >= entry.period_start + 365 AND year(entry.start) - birth_year >= 50",
        [
            "FROM entry JOIN periods USING (id) JOIN patients USING (id) WHERE day BETWEEN "
            "first_day + 365 AND last_day AND year(DATE '1970-01-01' + day) - birth_year >= 50"
        ],
    ),
    Query(
        "distinct codes before entry",
        "moderate class",
        "count_distinct((facts[b] x WHERE x.start - entry.start BETWEEN -365 AND 0).code) >= 3",
        [_join_entries("b", -365, 0) + " HAVING count(DISTINCT code) >= 3"],
    ),
    _build_any_entry_query("common lab", -90, 0),
    _build_any_entry_query("outcome visit", -7, 7),
    Query(
        "two events 30 to 365 days apart",
        "moderate",
        "exists(facts[a] e WHERE exists(facts[a] x WHERE x.start - e.start BETWEEN 30 AND 365))",
        _list_distinct_ids(_list_event_filters("a", "a", 30, 365)),
    ),
    Query(
        "any event after a washout",
        "moderate common",
        "exists(facts[a] e WHERE NOT exists(facts[b] x WHERE x.start - e.start BETWEEN "
        "-365 AND 0))",
        _list_distinct_ids(_list_event_filters("a", "b", -365, 0, is_negated=True)),
    ),
    Query(
        "count in each window",
        "common lab",
        "exists(facts[a] e WHERE count(facts[b] x WHERE x.value > 200 AND "
        "x.start - e.start BETWEEN 0 AND 365) >= 2)",
        _list_distinct_ids(
            [
                "SELECT o.id FROM (SELECT DISTINCT id, day FROM a) o JOIN b ON value > 200 AND "
                f"{_format_window('o', 'b', 0, 365)} GROUP BY o.id, o.day HAVING count(*) >= 2",
                "FROM (SELECT id, day, 0 AS weight FROM a UNION ALL SELECT id, day, 1 FROM b WHERE "
                "value > 200) QUALIFY weight = 0 AND sum(weight) OVER (PARTITION BY id "
                "ORDER BY day "
                "RANGE BETWEEN CURRENT ROW AND 365 FOLLOWING) >= 2",
                "SELECT a.id FROM a SEMI JOIN (SELECT id, day, lead(day) OVER (PARTITION BY id "
                "ORDER BY day) AS next FROM b WHERE value > 200) x ON x.id = a.id AND "
                "x.day >= a.day AND next <= a.day + 365",
            ]
        ),
    ),
    Query(
        "nested windows",
        "moderate common visit",
        "exists(facts[a] e WHERE exists(facts[b] x WHERE x.start - e.start BETWEEN -180 AND 0 AND "
        "exists(facts[c] y WHERE y.start - x.start BETWEEN 0 AND 30)))",
        _list_distinct_ids(
            _list_event_filters("a", f"({form})", -180, 0)[index]
            for index, form in enumerate(_list_event_filters("b", "c", 0, 30))
        ),
    ),
    Query(
        "eras of half a year",
        "common",
        "exists(eras(facts[a] x UNTIL x.start + 60, 30) e WHERE e.end - e.start >= 180)",
        _list_distinct_ids(
            "SELECT id FROM (SELECT id, day, sum(is_first) OVER (PARTITION BY id ORDER BY day) AS "
            f"era FROM ({_ERA_STARTS.format(source)})) GROUP BY id, era "
            "HAVING max(day) + 60 - min(day) >= 180"
            for source in ("a", "(SELECT DISTINCT id, day FROM a)")
        ),
    ),
    Query(
        "two events and an age",
        "moderate",
        "count(facts[a] x WHERE year(x.start) - birth_year >= 40) >= 2",
        [
            f"SELECT id FROM a JOIN patients USING (id) WHERE {condition} GROUP BY id "
            "HAVING count(*) >= 2"
            for condition in (
                "year(DATE '1970-01-01' + day) - birth_year >= 40",
                "day >= make_date(birth_year + 40, 1, 1) - DATE '1970-01-01'",
            )
        ],
    ),
    Query(
        "sum of values after entry",
        "rare lab",
        "sum((facts[b] x WHERE x.start > entry.start).value) > 1000",
        [_join_entries("b", 1, 99_999) + " HAVING sum(value) > 1000"],
    ),
    _build_any_entry_query("rare class", 1, 30),
]
