"""Random tables, and their exports in random spellings, layouts and types."""

import csv
import datetime
import gzip
import io
from dataclasses import dataclass
from decimal import Decimal

import pyarrow as pa

from stickystats.query.schema.model import parse_schema
from tests.support.loading import write_parquet

DECLARATIONS = """
visits = { type = "integer", min = 0, max = 5000000, nullable = true }
dose = { type = "decimal", scale = 3, min = 0, max = 2000000, nullable = true }
seen = { type = "date", min = 2000-01-01, max = 2035-12-31, nullable = true }
smoker = { type = "boolean", nullable = true }
payer = { type = "category", values = ["None", "Public"], nullable = true }
diagnoses = { type = "codes", pattern = "[A-Z][0-9][0-9]([.][0-9])?" }
"""
SCHEMA = parse_schema(f'dataset = "d"\nkey = "patient_id"\n[columns]{DECLARATIONS}')
NAMES = [SCHEMA.key, *(column.name for column in SCHEMA.columns)]
DATE_FORMATS = {
    "dmy": ["%d/%m/%Y", "%d.%m.%y", "%d-%b-%y", "%d%b%Y:08:30:00", "%d/%m/%Y 23:59"],
    "mdy": ["%m/%d/%Y", "%m/%d/%y", "%b %d, %Y", "%Y-%m-%d"],
    "ymd": ["%y/%m/%d", "%Y%m%d", "%Y-%m-%d 00:00:00.000", "%Y-%m-%d"],
}


def create_rows(generator):
    """Return rows whose numbers and dates are often all ambiguous as text."""
    max_day, step = generator.choice([12, 28]), generator.choice([1, 250, 1000])
    rows = []
    for key in generator.sample(range(99_990, 100_100), generator.choice([1, 3, 12, 60])):
        row = {
            "visits": generator.choice([7, 1000, 1250]),
            "dose": Decimal(generator.randrange(1000, 1_500_000, step)).scaleb(-3),
            "seen": datetime.date(
                generator.randint(2001, 2028),
                generator.randint(1, 12),
                generator.randint(1, max_day),
            ),
            "smoker": generator.random() < 0.5,
            "payer": generator.choice(["None", "Public"]),
            "diagnoses": generator.sample(["E11.9", "I10", "N18.4"], generator.randint(1, 3)),
        }
        row = {name: value if generator.random() < 0.85 else None for name, value in row.items()}
        rows.append({"patient_id": key} | row)
    return rows


@dataclass
class Locale:
    separator: str
    number_format: str
    has_groups: bool
    date_order: str
    date_format: str
    booleans: tuple

    def format_value(self, name, value):
        if isinstance(value, str):
            return value
        if name in ("visits", "dose"):
            number_format = self.number_format if name == "dose" else "d"
            groups = "," if self.has_groups and "E" not in number_format else ""
            text = format(value, groups + number_format)
            return text.translate(str.maketrans(",.", ".,")) if self.separator == "," else text
        if name == "seen":
            return value.strftime(self.date_format)
        if name == "smoker":
            return self.booleans[value]
        return "|".join(value) if name == "diagnoses" else str(value)


def create_locale(generator):
    order = generator.choice(list(DATE_FORMATS))
    return Locale(
        generator.choice(".,"),
        generator.choice([".3f", ".3f", ".4f", ".6E"]),
        generator.random() < 0.5,
        order,
        generator.choice(DATE_FORMATS[order]),
        generator.choice([("false", "true"), ("N", "Y"), ("0", "1"), ("Unchecked", "Checked")]),
    )


def write_part(generator, directory, stem, rows, locale, null_token):
    """Write `rows` as a CSV or Parquet file, with random column order, headers and layout."""
    convert_header = generator.choice([str, str.upper, lambda it: it.replace("_", " ").title()])
    texts = {
        name: [
            null_token if row[name] is None else locale.format_value(name, row[name])
            for row in rows
        ]
        for name in generator.sample(NAMES, len(NAMES))
    }
    if generator.random() < 0.4:
        columns = {
            convert_header(name): _create_array(generator, name, rows, texts[name])
            for name in texts
        }
        write_parquet(
            directory,
            columns,
            f"{stem}.parquet",
            use_deprecated_int96_timestamps=generator.random() < 0.5,
        )
        return
    header = list(map(convert_header, texts))
    records = list(zip(*texts.values(), strict=True))
    for extra_record in generator.sample([[], [""] * len(header), header], generator.randint(0, 2)):
        records.insert(generator.randint(0, len(records)), extra_record)
    titles = generator.choice([[], [["Patients, by payer"], []], [["Exported:", "2027-01-05"]]])
    footers = generator.choice([[], [[f"({len(rows)} rows affected)"]]])
    buffer = io.StringIO()
    writer = csv.writer(
        buffer, delimiter=generator.choice(",;\t"), lineterminator=generator.choice(["\n", "\r\n"])
    )
    writer.writerows([*titles, header, *records, *footers])
    content = buffer.getvalue().encode(generator.choice(["utf-8", "utf-8-sig"]))
    suffix = generator.choice([".csv", ".CSV.GZ"])
    (directory / (stem + suffix)).write_bytes(
        content if suffix == ".csv" else gzip.compress(content)
    )


def _create_array(generator, name, rows, texts):
    has_text = name != "payer" and any(isinstance(row[name], str) for row in rows)
    if generator.random() < 0.3 or has_text:
        return pa.array(texts, generator.choice([pa.string(), pa.large_string(), pa.binary()]))
    array = pa.array([row[name] for row in rows])
    if name in ("patient_id", "visits", "dose"):
        data_type = generator.choice([pa.float32(), pa.float64(), pa.decimal128(38, 10), None])
        array = array.cast(pa.string()).cast(data_type) if data_type else array
    elif name == "seen" and generator.random() < 0.6:
        zone = datetime.timezone(datetime.timedelta(hours=generator.choice([-5, 9])))
        array = pa.array(
            [
                it and datetime.datetime(it.year, it.month, it.day, tzinfo=zone)
                for it in array.to_pylist()
            ]
        )
        if array.null_count < len(array) and generator.random() < 0.5:
            array = array.dictionary_encode()
    return array
