"""Whether a phrase among events, such as `North Total` or `Total cholesterol`, may be a label."""

import re
from collections.abc import Sequence
from itertools import islice

import duckdb
import pyarrow as pa

from stickystats.store.ingest.sql.origins import format_argument
from stickystats.store.ingest.sql.staging import StagedView
from stickystats.store.ingest.sql.tokens import quote_identifier
from stickystats.store.ingest.summary_rows import AFFIX_PATTERN, SCOPE_PATTERN, SENTENCE_PATTERN

MIN_PHRASE_KEYS = 10  # A rarer phrase can match by chance, so it counts only with all the others.
MAX_BATCH_FIELDS = 1_000_000  # One query reads several columns, up to this many fields.

_SENTENCE_TEST = (
    f"regexp_matches(label, {format_argument(SENTENCE_PATTERN)}) "
    f"AND NOT regexp_matches(label, {format_argument(SCOPE_PATTERN)})"
)
# The label '*' stands for every phrase, and '' for the sentences, which need MIN_PHRASE_KEYS.
# Constants and sequence numbers are no evidence.
_AGGREGATE_QUERY = f"""
    WITH numbers AS MATERIALIZED (
        SELECT key, label, index, count(*) AS row_count, sum(number) AS total,
               min(number) AS minimum, max(number) AS maximum
        FROM (SELECT {{key}} AS key, {{label}} AS label, unnest([{{numbers}}]) AS number,
                     unnest(range({{number_count}})) AS index FROM {{scan}})
        GROUP BY 1, 2, 3
    ), comparisons AS (
        SELECT index, phrase.label, phrase.row_count < other.row_count AS is_comparable,
               other.minimum < other.maximum AS is_varied,
               greatest(phrase.maximum, other.maximum) - least(phrase.minimum, other.minimum)
                   NOT IN (0, phrase.row_count + other.row_count - 1)
               AND (abs(phrase.total - other.total) <= 0.005 * other.row_count
                    AND (is_comparable OR is_varied)
                    OR is_comparable AND phrase.total = other.row_count
                    OR is_varied AND phrase.row_count = 1
                        AND abs(phrase.total - other.total / other.row_count)
                            <= 0.01 * (other.maximum - other.minimum)) AS is_match
        FROM numbers AS phrase JOIN numbers AS other USING (key, index)
        WHERE phrase.label IS NOT NULL AND other.label IS NULL
    ), totals AS (
        SELECT label, index, sum(total) AS total, sum(row_count) AS row_count
        FROM numbers GROUP BY label, index
    )
    SELECT mode(label) FILTER (is_match)
    FROM (SELECT *, unnest([label, if({{is_sentence}}, '', '*')]) AS scope FROM comparisons)
    WHERE is_comparable OR is_match GROUP BY scope, index
    HAVING count_if(is_match) >= greatest(count(*) / 2, if(scope = '*', 1, {MIN_PHRASE_KEYS}))
    UNION ALL
    SELECT phrase.label FROM totals AS phrase JOIN totals AS other USING (index)
    WHERE phrase.label IS NOT NULL AND other.label IS NULL AND phrase.row_count = 1
        AND other.row_count > 2 AND abs(phrase.total - other.total) < 1e-6 * abs(phrase.total)
    ORDER BY 1 LIMIT 1
"""
# Most rows have a value such as `North` for which their key also has the phrase `North Total`.
_GROUP_LABEL_QUERY = """
    WITH texts AS MATERIALIZED (
        SELECT {key} AS key, {label} AS label, {field} AS value, count(*) AS row_count
        FROM {scan} GROUP BY 1, 2, 3
    ), phrases AS (
        SELECT key, regexp_replace(label, {affix}, '') AS value, min(label) AS label
        FROM texts WHERE label IS NOT NULL GROUP BY 1, 2)
    SELECT min(phrases.label) FROM texts LEFT JOIN phrases USING (key, value)
    WHERE texts.label IS NULL
    HAVING 2 * sum(row_count) FILTER (phrases.label IS NOT NULL) > sum(row_count)
"""
# In a column whose other rows have no number, most phrases have the count of those rows.
_COUNT_QUERY = """
    SELECT min(label) FROM (
        SELECT min({label}) AS label, count(*) - count({label}) AS row_count,
               max(try_cast({field}::VARCHAR AS DOUBLE)) AS number
        FROM {scan} GROUP BY {key})
    WHERE label IS NOT NULL HAVING 2 * count_if(number = row_count AND number > 0) > count(*)
"""
# Every row of the phrase has a person, a date and one concept id that only phrases have.
_CONCEPT_QUERY = """
    WITH concepts AS (
        SELECT {label} AS label, try_cast({concept}::VARCHAR AS BIGINT) AS concept_id,
               bool_and(({person} IS NOT NULL AND regexp_matches({date}::VARCHAR, '[1-9]')) IS TRUE)
                   AS is_complete
        FROM {scan} GROUP BY 1, 2)
    SELECT label
    FROM (SELECT *, bool_or(label IS NULL) OVER (PARTITION BY concept_id) AS is_shared
          FROM concepts)
    WHERE label IS NOT NULL GROUP BY label
    HAVING count(*) = 1 AND bool_and(is_complete AND concept_id > 0 AND NOT is_shared)
"""


def format_number(name: str, separator: str) -> str:
    """Return SQL that reads the column `name` as numbers, without a currency or a unit."""
    return (
        f"try_cast(replace(regexp_replace({quote_identifier(name)}::VARCHAR, "
        f"'^\\pL{{1,2}}\\d.*|[^-/:\\d{separator}]', '', 'g'), ',', '.') AS DOUBLE)"
    )


def _list_concept_phrases(
    cursor: duckdb.DuckDBPyConnection, view: StagedView, label_name: str, label: str
) -> list[str]:
    """Return the values of the SQL `label` that name a concept in OMOP's `DOMAIN_source_value`."""
    names = {it.lower(): quote_identifier(it) for it in view.types}
    domain = label_name.lower().removesuffix("_source_value")
    pattern = rf"{re.escape(domain)}(_exposure)?(_start)?_date"
    date = next((field for name, field in names.items() if re.fullmatch(pattern, name)), None)
    person, concept = names.get("person_id"), names.get(f"{domain}_concept_id")
    if domain == label_name.lower() or not (person and concept and date):
        return []
    query = _CONCEPT_QUERY.format(
        label=label, person=person, concept=concept, date=date, scan=view.scan
    )
    return [phrase for (phrase,) in cursor.execute(query).fetchall()]


def find_summary_phrase(
    cursor: duckdb.DuckDBPyConnection,
    view: StagedView,
    label_name: str,
    condition: str,
    key_names: Sequence[str],
) -> str | None:
    """Return a phrase whose rows lack a number or date of all others, or have their aggregates.

    The column `label_name` has a phrase in the rows that satisfy the SQL `condition`. A phrase
    with its own OMOP concept may lack numbers, such as `range_low`.
    """
    label_field = quote_identifier(label_name)
    label = f"if({condition}, {label_field}, NULL)"
    keys = [quote_identifier(it) for it in key_names] or ["true"]
    names = [name for name, it in view.types.items() if not pa.types.is_nested(it)]
    fields = [f"{quote_identifier(name)}::VARCHAR" for name in names]
    tests = [rf"coalesce(regexp_matches({it}, '^([A-Z]{{3}} )?\W*\d'), false)" for it in fields]
    examples = ", ".join(f"max(if(contains({it}, ','), {it}, NULL))" for it in fields)
    query = f"""
        WITH labels AS MATERIALIZED (
            SELECT {label} AS label, [{", ".join(f"avg({it}::INT)" for it in tests)}] AS shares,
                   bool_and(list_contains([{", ".join(fields)}], 'All')) AS has_second_label,
                   [{examples}] AS texts
            FROM {view.scan} GROUP BY 1)
        SELECT other.shares, other.texts, list(phrase.shares), min(phrase.label) FILTER (
            phrase.has_second_label OR list_bool_or(list_transform(
                list_zip(phrase.shares, other.shares), lambda pair: pair[2] - pair[1] = 1))
                AND NOT list_contains($1::VARCHAR[], phrase.label))
        FROM labels AS phrase, labels AS other WHERE other.label IS NULL GROUP BY ALL
        """
    ((row_count,),) = cursor.execute(f"SELECT count(*) FROM {view.scan}").fetchall()
    concept_phrases = _list_concept_phrases(cursor, view, label_name, label)
    rows = cursor.execute(query, [concept_phrases]).fetchall()
    for shares, comma_texts, phrase_shares, incomplete in rows:
        if incomplete:
            return str(incomplete)
        queries = []
        for key in keys:
            numbers = (
                format_number(name, separator)
                for name, share, text in zip(names, shares, comma_texts, strict=True)
                if share and quote_identifier(name) != key
                for separator in (".," if re.search(r"\d", text or "") else ".")
            )
            while batch := list(islice(numbers, max(1, MAX_BATCH_FIELDS // row_count))):
                queries.append(
                    _AGGREGATE_QUERY.format(
                        key=key,
                        label=label,
                        numbers=", ".join(batch),
                        number_count=len(batch),
                        is_sentence=_SENTENCE_TEST,
                        scan=view.scan,
                    )
                )
        queries += [
            _COUNT_QUERY.format(key=key, label=label, field=quote_identifier(name), scan=view.scan)
            for key in keys
            for index, name in enumerate(names)
            if not shares[index] and any(it[index] for it in phrase_shares)
        ]
        affix = format_argument(AFFIX_PATTERN)
        queries += [
            _GROUP_LABEL_QUERY.format(
                key=key, label=label, field=label_field, affix=affix, scan=view.scan
            )
            for key in keys
        ]
        for query in queries:
            for (phrase,) in cursor.execute(query).fetchall():
                return str(phrase)
    return None
