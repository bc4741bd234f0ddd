"""A table of estimates with intervals, and its renderings: text, HTML, CSV, JSON and pandas."""

import csv
import datetime
import html
import re
from collections.abc import Callable, Iterable, Sequence
from typing import TYPE_CHECKING, Any, TextIO

import msgspec

from stickystats.client.columns import TableData, Value, format_label, format_value
from stickystats.client.errors import import_optional
from stickystats.client.rounding import format_interval_row

if TYPE_CHECKING:
    import pandas
    from matplotlib.figure import Figure

TABLE_FORMAT = 1
MAX_PREVIEW_ROWS = 40
INTERVAL_COLUMNS = ("estimate", "low", "high")

# The same rule as the console's: an operator or its full-width form, even after white space.
_FORMULA_PATTERN = re.compile(r"\s*[=+\-@\uff1d\uff0b\uff0d\uff20]| *[\t\r\n]")


class Table(TableData):
    def __getitem__(self, name: str) -> Sequence[Value]:
        return dict(zip(self.header, self._get_columns(), strict=True))[name]

    def to_records(self) -> list[dict[str, Value]]:
        header = self.header
        rows = zip(*self._get_columns(), strict=True)
        return [dict(zip(header, row, strict=True)) for row in rows]

    def to_pandas(self) -> "pandas.DataFrame":
        """Return one row per cell. `attrs` holds the title and what the intervals include."""
        numpy, pandas = import_optional("numpy"), import_optional("pandas")
        columns: list[Any] = [column.values for column in self.labels]
        for _, values in self.values:
            types = set(map(type, values))
            dtype = "int64" if types == {int} else "object" if datetime.date in types else "float64"
            columns.append(numpy.array(values, dtype=dtype))
        frame = pandas.DataFrame(dict(zip(self.header, columns, strict=True)), copy=False)
        frame.attrs.update(self._get_attributes())
        return frame

    def to_json(self) -> bytes:
        fields = {"format": TABLE_FORMAT, **self._get_attributes(), "rows": self.to_records()}
        return msgspec.json.encode(fields)

    def write_csv(self, file: TextIO) -> None:
        """Write the table. A spreadsheet reads every label and column name as text."""
        labels = [format_column(column.values, _format_csv_label) for column in self.labels]
        # With "\r" in the terminator, the writer quotes a label that contains either line break.
        writer = csv.writer(file, lineterminator="\r\n")
        writer.writerow(map(escape_formula, self.header))
        writer.writerows(zip(*labels, *(column.values for column in self.values), strict=True))

    def to_text(self, max_rows: int | None = None) -> str:
        columns = self._format_columns(max_rows)
        table = align_columns(self.header, columns, len(self.labels))
        heading, legend = (map(format_value, lines) for lines in (self.get_heading(), self.legend))
        return "\n".join([*heading, table, self._describe_rows(max_rows), *legend])

    def to_html(self, max_rows: int | None = None) -> str:
        def format_row(tag: str, texts: Iterable[str]) -> str:
            cells = (
                f'<{tag} style="text-align:{"left" if index < len(self.labels) else "right"}">'
                f"{html.escape(text)}</{tag}>"
                for index, text in enumerate(texts)
            )
            return f"<tr>{''.join(cells)}</tr>"

        rows = zip(*self._format_columns(max_rows), strict=True)
        notes = [self._describe_rows(max_rows), *map(html.escape, self.legend)]
        # The classes keep a notebook from typesetting text between two dollar signs.
        return (
            '<div class="tex2jax_ignore mathjax_ignore">'
            f"<p><b>{'<br>'.join(map(html.escape, self.get_heading()))}</b></p>"
            f"<table><thead>{format_row('th', self.header)}</thead>"
            f"<tbody>{''.join(format_row('td', row) for row in rows)}</tbody></table>"
            f"<p><small>{'<br>'.join(notes)}</small></p></div>"
        )

    def plot(self) -> "Figure":
        """Return a bar chart of pooled counts, or a forest plot of anything else."""
        from stickystats.client.plots import plot_tables

        return plot_tables([self])

    def __str__(self) -> str:
        return self.to_text()

    def __repr__(self) -> str:
        return self.to_text(MAX_PREVIEW_ROWS)

    def _repr_html_(self) -> str:
        return self.to_html(MAX_PREVIEW_ROWS)

    def _get_attributes(self) -> dict[str, object]:
        names = ["title", "subset", "includes_sampling_error"]
        names += [name for name in ("sampling_assumption", "legend") if getattr(self, name)]
        return {name: getattr(self, name) for name in names}

    def _get_columns(self) -> list[Sequence[Value]]:
        return [column.values for column in (*self.labels, *self.values)]

    def _format_columns(self, max_rows: int | None) -> list[list[str]]:
        columns = self.add_code_names().labels
        labels = [list(map(format_label, column.values[:max_rows])) for column in columns]
        values = [column.values[:max_rows] for column in self.values]
        if not any(float in map(type, column) for column in values[: len(INTERVAL_COLUMNS)]):
            return [format_column(column) for column in (*labels, *values)]
        rows = map(format_interval_row, zip(*values, strict=True))
        return [*map(format_column, labels), *map(list, zip(*rows, strict=True))]

    def _describe_rows(self, max_rows: int | None) -> str:
        if max_rows is not None and len(self) > max_rows:
            return f"({self.interval_note}; first {max_rows} of {len(self):,} rows)"
        return f"({self.interval_note})"


def format_column(
    values: Sequence[Value], format_item: Callable[[Value], str] = format_value
) -> list[str]:
    """Format each distinct value once: labels and small noisy counts repeat many times."""
    texts = {value: format_item(value) for value in set(values)}
    return list(map(texts.__getitem__, values))


def align_columns(header: Sequence[str], columns: Sequence[Sequence[str]], text_count: int) -> str:
    """Return a text table, with the first `text_count` columns aligned left, the others right."""
    names = list(map(format_value, header))
    widths = [
        max(len(name), max(map(len, texts), default=0))
        for name, texts in zip(names, columns, strict=True)
    ]
    template = "  ".join(
        f"%{'-' if index < text_count else ''}{width}s" for index, width in enumerate(widths)
    )
    rows = [tuple(names), tuple("-" * width for width in widths), *zip(*columns, strict=True)]
    return "\n".join([(template % row).rstrip() for row in rows])


def _format_csv_label(label: Value) -> str:
    return escape_formula(format_label(label))


def escape_formula(text: str) -> str:
    """Keep a spreadsheet from evaluating `text`."""
    return f"'{text}" if _FORMULA_PATTERN.match(text) else text
