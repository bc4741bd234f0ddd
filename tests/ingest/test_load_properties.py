"""A known table, however it is written and loaded, gives that table or a refusal with its cause."""

import datetime
import itertools
import operator
import os
import random
import re
from decimal import ROUND_HALF_UP, Decimal

import pytest

from stickystats.ingest.load import validate_sources
from stickystats.store.options import LoadError, LoadOptions
from tests.support.exports import (
    DECLARATIONS,
    NAMES,
    SCHEMA,
    create_locale,
    create_rows,
    write_part,
)
from tests.support.loading import write_csv, write_parquet

SEEDS = range(int(os.environ.get("STICKYSTATS_LOAD_SEED_COUNT", "25")))
INPUTS = f"""
[export]
patient_id = {{ type = "identifier" }}
ward = {{ type = "ignored" }}{DECLARATIONS}"""
# A query and its inputs: none, the schema's declarations, and declared inputs.
METHODS = [(None, None), ("FROM export", None), ("FROM export", INPUTS)]
INVALID_VALUES = {
    "visits": [-1, 9_999_999, "n/a", ">5"],
    "dose": [Decimal("-99.0"), "5 mg", "<1"],
    "seen": [
        *(datetime.date(1900, 1, 1), datetime.date(9999, 12, 30)),
        *("9999-12-31 23:59:59", "0000-00-00", "2023-02-29", "infinity", "unknown"),
    ],
    "smoker": ["former", "2"],
    "payer": ["Private"],
}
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
        part_count = self.generator.randint(1, min(3, len(self.rows)))
        for index in range(part_count):
            locale = self.locale if has_one_locale else create_locale(self.generator)
            rows = self.rows[index::part_count]
            write_part(
                self.generator, self.directory, f"part_{index}", rows, locale, self.null_token
            )

    def format_line(self, row, names=NAMES):
        return ";".join(
            "" if row.get(it) is None else self.locale.format_value(it, row[it]) for it in names
        )

    def get_locale_options(self):
        return {"decimal_separator": self.locale.separator, "date_order": self.locale.date_order}

    def validate_sources(self, method, **options):
        for name, text in zip(("sql_file", "inputs_file"), method, strict=True):
            options[name] = text and write_csv(self.directory.parent, text, name)
        tokens = tuple(filter(None, [self.null_token]))
        return validate_sources(
            SCHEMA, [self.directory], LoadOptions(null_tokens=tokens, threads=1, **options)
        )

    def check_loads(self, refusal=None, methods=METHODS, expected_rows=None, **options):
        """Assert that each load gives `expected_rows`, or an error that matches `refusal`."""
        rows = self.rows if expected_rows is None else expected_rows
        columns = {name: [row[name] for row in rows] for name in NAMES}
        expected = validate_sources(SCHEMA, [write_parquet(self.directory.parent, columns)])
        for method in methods:
            try:
                report = self.validate_sources(method, **options)
            except LoadError as error:
                if not (refusal and re.search(refusal, str(error))):
                    raise
            else:
                assert report.fingerprint == expected.fingerprint, method

    def check_refusals(self, refusal, methods=METHODS, **options):
        for method in methods:
            with pytest.raises(LoadError, match=refusal):
                self.validate_sources(method, **self.get_locale_options(), **options)

    def write_events(self, format_key, label=None):
        """Write the table `events`, whose rows add up to each patient's `visits`."""
        self.rows[0]["visits"] = 7
        lines = ["subject;ward;visits"]
        for row in filter(lambda row: row["visits"], self.rows):
            first_count = self.generator.randint(0, row["visits"])
            counts = {"North": first_count, "South": row["visits"] - first_count}
            counts |= {label: row["visits"]} if label else {}
            lines += [
                f"{format_key(row['patient_id'])};{ward};{count}" for ward, count in counts.items()
            ]
        write_csv(self.directory.parent, "\n".join(lines), "events.csv")

    def create_join(self, subject_fields):
        """Return the method that computes `visits` from `events`."""
        sql = f"""SELECT * REPLACE ((SELECT sum(visits) FROM '{self.directory.parent}/events.csv'
                  WHERE subject = patient_id) AS visits) FROM export"""
        declarations = f"""[events]
            subject = {{ type = "identifier"{subject_fields} }}
            ward = {{ type = "ignored" }}
            visits = {{ type = "integer", min = 0, max = 5000 }}"""
        return sql, INPUTS + declarations


@pytest.fixture(params=SEEDS)
def export(request, tmp_path):
    return Export(tmp_path, f"{request.function.__name__} {request.param}")


def test_export_with_declared_conventions_always_loads(export):
    export.write_parts()
    export.check_loads(**export.get_locale_options())


def test_parts_in_different_locales_load_or_name_an_option(export):
    export.write_parts(has_one_locale=False)
    export.check_loads(AMBIGUITY)


def test_comparison_selects_the_right_rows(export):
    export.write_parts()
    operators = {"=": operator.eq, "<=": operator.le, ">": operator.gt, "<>": operator.ne}
    for name in ("visits", "dose", "seen"):
        rows = [row for row in export.rows if row[name] is not None]
        if not rows:
            continue
        value = export.generator.choice(rows)[name]
        symbol = export.generator.choice(list(operators))
        export.check_loads(
            methods=[(f"FROM export WHERE {name} {symbol} '{value}'", INPUTS)],
            expected_rows=[row for row in rows if operators[symbol](row[name], value)],
            **export.get_locale_options(),
        )


def test_invalid_value_is_refused_or_removed_on_request(export):
    row, name = export.generator.choice(export.rows), export.generator.choice(list(INVALID_VALUES))
    row[name] = export.generator.choice(INVALID_VALUES[name])
    if name == "seen" and "%y" in export.locale.date_format:
        row[name] = str(row[name])  # The year 00 would be within the bounds.
    export.write_parts()
    export.check_refusals(rf"part_\d\S+, row \d+.*column '{name}'.*--null")
    row[name] = None
    export.check_loads(invalid="null", **export.get_locale_options())


def test_person_loads_under_one_spelling_only(export):
    template = export.generator.choice(["{}", "{:08}", "MRN-{}", "p{:07}"])
    for row in export.rows:
        row["patient_id"] = template.format(row["patient_id"])
    export.write_parts()
    export.check_loads(**export.get_locale_options())
    row = export.generator.choice(export.rows)
    key = row["patient_id"]
    spellings = [key.swapcase(), key.replace("-", ""), key.lstrip("0"), f"0{key}", f"Patient/{key}"]
    repeat = row | {"patient_id": export.generator.choice(spellings)}
    write_part(export.generator, export.directory, "part_9", [repeat], export.locale, "")
    export.check_refusals("has another format|is a reference|is repeated")


def test_renamed_part_is_loaded_or_named(export):
    export.write_parts()
    path = export.generator.choice(sorted(export.directory.iterdir()))
    stem = export.generator.choice(["export", "part_0.9", "part.9", "late rows"])
    suffix = "".join(path.suffixes) + export.generator.choice(["", ".zip", ".1", ".txt"])
    path.rename(path.with_name(stem + suffix))
    export.check_loads(f"{re.escape(stem + suffix)}|has no .parquet", **export.get_locale_options())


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
    export.check_loads(r"line \d+|no header", invalid="null", **export.get_locale_options())


def test_title_is_skipped_and_summary_row_is_refused(export):
    generator, names = export.generator, ["ward", *NAMES]
    title = generator.choice(
        ["Hospital;St Mary;Site;12", "Registry;;;2024", "Generated;2024-01-31"]
    )
    lines = [title, ";".join(names), *(export.format_line(row, names) for row in export.rows)]
    write_csv(export.directory, "\n".join(lines))
    export.check_loads(**export.get_locale_options())
    label, key = generator.choice(
        [
            ("Total", len(export.rows)),
            ("Grand Total", sum(row["patient_id"] for row in export.rows)),
            ("All wards", None),
            (None, "Summe"),
            (None, f"{len(export.rows)} patients"),
        ]
    )
    index = generator.randint(2, len(lines))
    lines.insert(index, export.format_line({"ward": label, "patient_id": key, "visits": 99}, names))
    write_csv(export.directory, "\n".join(lines))
    export.check_refusals("summary row", invalid="null")


def test_subtotals_are_not_added_to_their_events(export):
    export.write_events(str)
    export.write_parts()
    methods = [export.create_join(', references = "export"')]
    export.check_loads(methods=methods, **export.get_locale_options())
    export.write_events(str, export.generator.choice(["Total", "SUBTOTAL", "Total:"]))
    export.check_refusals("summary row", methods)


def test_join_on_another_spelling_is_refused_until_a_pattern_extracts_the_key(export):
    prefixes = export.generator.sample(["Patient/", "urn:uuid:"], export.generator.randint(1, 2))
    prefix_cycle = itertools.cycle(prefixes + [""] * export.generator.randint(0, 5))
    export.write_events(lambda key: f"{next(prefix_cycle)}{key}")
    export.write_parts()
    for fields in ("", ', references = "export"'):
        refusal = r"events\.csv, row 1.*column 'subject'.*is a reference.*pattern = "
        export.check_refusals(refusal, [export.create_join(fields)])
    method = export.create_join(", pattern = '(Patient/|urn:uuid:)?(?P<key>[0-9]+)'")
    export.check_loads(methods=[method], **export.get_locale_options())


def test_latest_event_is_selected_by_its_timestamp(export):
    export.write_parts()
    generator, lines = export.generator, []
    date_format = re.sub(r"[ :]\d\d:.*", "", export.locale.date_format)
    time_format = generator.choice([" %H:%M", " %-H:%M:%S", " %-I:%M:%S %p", "T%H:%M:%S.%f"])
    for row in export.rows:
        minutes = sorted(generator.sample(range(3 * 24 * 60), 3))
        for minute, visits in zip(minutes, [1, 2, row["visits"] or ""], strict=True):
            time = datetime.datetime(2024, 1, 30) + datetime.timedelta(minutes=minute)
            lines.append(f"{row['patient_id']};{time:{date_format}{time_format}};{visits}")
    generator.shuffle(lines)
    path = write_csv(export.directory.parent, "\n".join(["id;time;value", *lines]), "labs.csv")
    sql = f"""SELECT * REPLACE ((SELECT value FROM '{path}' WHERE id = patient_id
              ORDER BY time DESC LIMIT 1) AS visits) FROM export"""
    declarations = """[labs]
        id = { type = "identifier", references = "export" }
        time = { type = "timestamp", min = 2000-01-01, max = 2035-12-31 }
        value = { type = "integer", min = 0, max = 5000, nullable = true }"""
    export.check_loads(methods=[(sql, INPUTS + declarations)], **export.get_locale_options())


def test_cast_rounds_as_duckdb_defines(export):
    export.write_parts()
    sql = "CREATE TABLE typed AS FROM export; ALTER TABLE typed ALTER dose TYPE INT; FROM typed"
    for row in filter(lambda row: row["dose"], export.rows):
        row["dose"] = row["dose"].to_integral_value(ROUND_HALF_UP)
    export.check_loads(methods=[(sql, INPUTS)], **export.get_locale_options())
