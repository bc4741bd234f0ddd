"""A summary row whose key is a count or a sum is refused by its label."""

import pytest

from stickystats.ingest.load import validate_sources
from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import create_schema, write_csv, write_parquet

INTEGER = 'type = "integer", min = 0, max = 100, nullable = true'


def count_rows(path, declaration=INTEGER, **options):
    return validate_sources(create_schema(declaration), [path], LoadOptions(**options)).row_count


@pytest.mark.parametrize("row_index", range(3))
@pytest.mark.parametrize(
    ("names", "label"),
    [
        (["ward", "id", "x"], "Total"),
        (["ward", "id", "x"], " SUBTOTAL:"),
        (["id", "x", "ward"], "Grand Total"),
        (["", "id", "x"], "totals"),
        *(
            (["ward", "id", "x"], it)
            for it in ("Gesamt", "Zwischensumme", "Totaal", "ИТОГО", "合计")
        ),
        *(
            (["ward", "id", "x"], it)
            for it in ("Total général", "Total general", "Totale complessivo", "Total Geral")
        ),
        (["ward", "id", "x"], "Общий итог"),
    ],
)
def test_label_beside_a_numeric_key_needs_exact_spelling(tmp_path, row_index, names, label):
    (name,) = set(names) - {"id", "x"}
    rows = [{name: "a", "id": "11", "x": "1"}, {name: "a", "id": "12", "x": "1"}]
    rows.insert(row_index, {name: label, "id": "2", "x": "2"})
    lines = [",".join(names), *(",".join(map(row.get, names)) for row in rows)]
    columns = {header: [row[header] for row in rows] for header in names}
    for path in (write_csv(tmp_path, "\n".join(lines)), write_parquet(tmp_path, columns)):
        with pytest.raises(LoadError, match=f"row {row_index + 1}.*summary row.*--exact-spelling"):
            count_rows(path)
        assert count_rows(path, exact_spelling_columns=(name,)) == 3


def test_only_a_declared_value_exempts_a_label_in_a_declared_column(tmp_path):
    path = write_csv(tmp_path, "x,id\nPartial,0\nTotal,1\n")
    category = 'type = "category", values = ["partial", "total"]'
    assert count_rows(path, category) == 2
    with pytest.raises(LoadError, match="summary row"):
        count_rows(path, category.replace("total", "other") + ', rare_value = "other"')
    with pytest.raises(LoadError, match="summary row"):
        count_rows(path, invalid="null")


def test_label_is_refused_as_a_key_even_in_the_format_of_the_others(tmp_path):
    with pytest.raises(LoadError, match="'Total' may mark a summary row"):
        count_rows(write_csv(tmp_path, "id,x\nAlice,1\nCarol,1\nTotal,2\n"))


@pytest.mark.parametrize(
    "text",
    [
        "resection,id,x|Partial,P1,1|Total,P2,1",
        "procedure,id,x,health|Total hip replacement,1,1,Average|Bilirubin total,2,1,All",
    ],
)
def test_value_that_labels_no_summary_row_loads(tmp_path, text):
    assert count_rows(write_csv(tmp_path, text.replace("|", "\n"))) == 2


def test_row_with_another_label_is_refused_only_by_its_key_or_values(tmp_path):
    text = "ward,id,x\nA,11,60\nA,12,60\nNorth,"
    for fields in (",60", "2 Patienten,60", "2,120"):
        with pytest.raises(LoadError, match="row 3"):
            count_rows(write_csv(tmp_path, text + fields))


@pytest.mark.xfail(strict=True, reason="a patient of the ward North can have the same fields")
def test_summary_row_with_an_arbitrary_label_is_refused(tmp_path):
    with pytest.raises(LoadError):
        count_rows(write_csv(tmp_path, "ward,id,x\nA,11,60\nA,12,60\nNorth,2,60"))
