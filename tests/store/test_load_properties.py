"""A known table, however it is written and loaded, gives that table or a refusal with its cause."""

import operator
import os
import random
import re

import pytest

from stickystats.store.ingest.load import validate_sources
from stickystats.store.options import LoadError, LoadOptions
from tests.support.exports import NAMES, SCHEMA, create_locale, create_rows, write_part
from tests.support.loading import write_parquet

SEEDS = range(int(os.environ.get("STICKYSTATS_LOAD_SEED_COUNT", "25")))
QUERIES = [
    None,
    "FROM export",
    """SELECT parse_integer(patient_id) AS patient_id, parse_integer(visits) AS visits,
              parse_number(dose) AS dose, parse_date(seen, '2000-01-01', '2035-12-31') AS seen,
              parse_boolean(smoker) AS smoker, payer, diagnoses
       FROM export""",
]
AMBIGUITY = "--date-order|--decimal-separator"


class Export:
    def __init__(self, root, seed):
        self.generator = random.Random(seed)
        self.rows = create_rows(self.generator)
        self.locale = create_locale(self.generator)
        self.null_token = self.generator.choice(["", "NA", "NULL"])
        self.directory = root / "export"
        self.directory.mkdir()

    def write_parts(self, has_one_locale=True):
        """Return the names of the parts."""
        part_count = self.generator.randint(1, min(3, len(self.rows)))
        for index in range(part_count):
            locale = self.locale if has_one_locale else create_locale(self.generator)
            rows = self.rows[index::part_count]
            write_part(
                self.generator, self.directory, f"part_{index}", rows, locale, self.null_token
            )
        return [f"part_{index}" for index in range(part_count)]

    def format_line(self, row, names=NAMES):
        return ";".join(
            "" if row.get(it) is None else self.locale.format_value(it, row[it]) for it in names
        )

    def get_locale_options(self):
        return {"decimal_separator": self.locale.separator, "date_order": self.locale.date_order}

    def check_load(self, sql, refusal=None, expected_rows=None, **options):
        """Assert that the load gives `expected_rows`, or an error that matches `refusal`."""
        root, rows = self.directory.parent, self.rows if expected_rows is None else expected_rows
        reference = write_parquet(root, {name: [row[name] for row in rows] for name in NAMES})
        if sql:
            options["sql_file"] = root / "query.sql"
            options["sql_file"].write_text(sql)
        options = LoadOptions(
            null_tokens=tuple(filter(None, [self.null_token])), threads=1, **options
        )
        try:
            report = validate_sources(SCHEMA, [self.directory], options)
        except LoadError as error:
            if not (refusal and re.search(refusal, str(error))):
                raise
        else:
            assert report.fingerprint == validate_sources(SCHEMA, [reference]).fingerprint, sql


@pytest.fixture(params=SEEDS)
def export(request, tmp_path):
    return Export(tmp_path, f"{request.function.__name__} {request.param}")


def test_export_with_declared_conventions_always_loads(export):
    export.write_parts()
    for sql in QUERIES:
        export.check_load(sql, **export.get_locale_options())


def test_parts_in_different_locales_load_or_name_an_option(export):
    names = export.write_parts(has_one_locale=False)
    for sql in QUERIES:
        export.check_load(sql, AMBIGUITY)
    union = " UNION ALL ".join(
        f"SELECT parse_integer(patient_id) AS id, dose FROM {it}" for it in names
    )
    sql = f"SELECT export.* REPLACE (u.dose AS dose) FROM export JOIN ({union}) AS u"
    export.check_load(f"{sql} ON id = parse_integer(patient_id)", AMBIGUITY)


def test_unparsed_comparison_selects_the_right_rows_or_names_a_parser(export):
    export.write_parts()
    generator = export.generator
    operators = {"=": operator.eq, "<=": operator.le, ">": operator.gt, "<>": operator.ne}
    for name in ("visits", "dose", "seen"):
        rows = [row for row in export.rows if row[name] is not None]
        if not rows:
            continue
        value, symbol = generator.choice(rows)[name], generator.choice(list(operators))
        literal = (
            value.strftime(generator.choice(["%Y-%m-%d", "%Y%m%d"])) if name == "seen" else value
        )
        export.check_load(
            f"FROM export WHERE {name} {symbol} '{literal}'",
            "use parse_|Conversion Error",
            [row for row in rows if operators[symbol](row[name], value)],
            **export.get_locale_options(),
        )


def test_renamed_part_is_loaded_or_named(export):
    export.write_parts()
    path = export.generator.choice(sorted(export.directory.iterdir()))
    stem = export.generator.choice(["export", "part_0.9", "part.9", "late rows"])
    suffix = "".join(path.suffixes) + export.generator.choice(["", ".zip", ".1", ".txt"])
    path.rename(path.with_name(stem + suffix))
    for sql in QUERIES[:2]:
        export.check_load(
            sql, f"{re.escape(stem + suffix)}|has no .parquet", **export.get_locale_options()
        )


def test_concatenated_exports_load_or_name_a_line(export):
    generator, lines = export.generator, []
    split_index = generator.randint(0, len(export.rows))
    for rows in (export.rows[:split_index], export.rows[split_index:]):
        names = generator.choice([NAMES, NAMES, [*NAMES, "ward"], generator.sample(NAMES, 7)])
        lines += generator.choice([[], [""]]) + [";".join(names)] * (
            generator.random() < 0.8 or bool(lines)
        )
        lines += [export.format_line(row, names) for row in rows]
    (export.directory / "all.csv").write_text("\n".join(lines))
    for sql in QUERIES[:2]:
        export.check_load(sql, r"line \d+|no header", invalid="null", **export.get_locale_options())


def test_pattern_selects_the_right_year_or_names_a_parser(export):
    export.write_parts()
    year = next((row["seen"].year for row in export.rows if row["seen"]), 2024)
    rows = [row for row in export.rows if row["seen"] and row["seen"].year == year]
    conditions = [
        f"seen LIKE '{year}%'",
        f"left(seen, 4) = '{year}'",
        f"regexp_matches(seen, '^{year}')",
        f"seen[:4] IN (FROM unnest(['{year}']))",
        f"left(seen, 4) COLLATE nocase = '{year}'",
    ]
    for condition in export.generator.sample(conditions, 2):
        sql = f"FROM export WHERE {condition}"
        export.check_load(sql, "parse_|strptime", rows, **export.get_locale_options())


def test_subtotals_are_not_added_to_their_events(export):
    export.write_parts()
    generator, lines = export.generator, ["patient_id;ward;visits"]
    label = generator.choice([None, "Total", "Subtotal", "North Total", "Total visits", "Summe"])
    for row in filter(lambda row: row["visits"], export.rows):
        first = generator.randint(1, row["visits"])
        counts = {"North": first, "South": row["visits"] - first, label: row["visits"]}
        lines += [f"{row['patient_id']};{ward};{it}" for ward, it in counts.items() if ward and it]
    (path := export.directory.with_name("events.csv")).write_text("\n".join(lines))
    sql = f"""SELECT * REPLACE ((SELECT sum(parse_integer(visits)) FROM '{path}' WHERE
              parse_integer(patient_id) = parse_integer(export.patient_id)) AS visits)
              FROM export"""
    export.check_load(sql, label and "summary row", **export.get_locale_options())
