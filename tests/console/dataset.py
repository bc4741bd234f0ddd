"""The dataset of the console's tests, whose category values need escaping in HTML and CSV."""

import csv
import json
from contextlib import contextmanager
from decimal import Decimal

MARKUP = "<img src=x onerror=alert(1)>"
WARDS = ["east", '=HYPERLINK("x","y")', MARKUP, "o'clock, +1", "-2+3"]
SCHEMA = f"""
dataset = "patients"
key = "id"
[columns]
age = {{ type = "integer", min = 0, max = 120 }}
ward = {{ type = "category", values = {json.dumps(WARDS)}, nullable = true }}
"last visit" = {{ type = "date", min = 2000-01-01, max = 2030-12-31 }}
bmi = {{ type = "decimal", scale = 1, min = 10, max = 80 }}
sex = {{ type = "category", values = ["female", "male"] }}
diagnoses = {{ type = "codes", pattern = ".+" }}
"""


def write_rows(path):
    rows = [
        (
            index,
            index % 100,
            WARDS[index % 5],
            "2020-05-01",
            "27.5",
            ("female", "male")[index % 2],
            "E11.9",
        )
        for index in range(5000)
    ]
    with path.open("w", newline="") as file:
        header = ("id", "age", "ward", "last visit", "bmi", "sex", "diagnoses")
        csv.writer(file).writerows([header, *rows])
    return path


@contextmanager
def change_source(network):
    """Every site is drifted until the context exits."""
    path = network.sources["site-01"]
    content = path.read_bytes()
    path.write_bytes(content + b"\n")
    try:
        yield
    finally:
        path.write_bytes(content)


def get_charged(network):
    return Decimal(network.get_coordinator_budgets()["site-01"]["charged"])
