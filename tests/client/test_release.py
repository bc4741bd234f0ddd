"""A release's data frames, notebook view, CSV, plots and offline verification."""

import csv
import io
import json
import pickle
import sys
from html.parser import HTMLParser

import matplotlib
import numpy as np
import pytest
from matplotlib import pyplot

from stickystats import Release
from stickystats.client import errors
from stickystats.query.schema.model import parse_schema
from tests.support.results import EXACT, create_release, create_result, encode_roster, sum_moments

SEX = {"column": "sex"}
UNUSUAL_LABELS = ["<b>ward</b>", "=1+1", "-2", "a\r=3", "$x^$", "\x1b[2J", '_a, "b"']


@pytest.fixture(autouse=True)
def close_figures():
    matplotlib.use("agg")
    yield
    pyplot.close("all")


@pytest.fixture(scope="module")
def release():
    samples = np.random.default_rng(1).integers(150, 400, (2, 3, 5000))
    samples_by_sex = sum_moments(samples, 100, 800, "mean")
    return create_release(
        ({"kind": "count", "where": "age > 64", "rho": "0.005"}, [1000, 3000]),
        ({"kind": "histogram", "by": [{"column": "smoker"}], **EXACT}, [[5, 6, 7], [10, 20, 30]]),
        ({"kind": "mean", "column": "bmi", "by": [SEX], "rho": "0.1"}, samples_by_sex),
    )


@pytest.fixture(scope="module")
def unusual_release():
    column = f'low = {{type = "category", values = {json.dumps(UNUSUAL_LABELS)}}}'
    schema = parse_schema(f'dataset = "patients"\nkey = "id"\n[columns]\n{column}')
    fields = {"kind": "histogram", "by": [{"column": "low"}], "where": "low <> '<b>ward</b>'"}
    return create_release(({**fields, **EXACT}, range(-3, 4)), schema=schema)


@pytest.mark.parametrize("options", [{"indent": 1}, {"separators": ",:", "sort_keys": True}])
def test_reformatted_document_has_the_same_results(release, options):
    copy = Release(json.dumps(json.loads(release.document), **options).encode())
    for result, expected in zip(copy.statistics, release.statistics, strict=True):
        assert (result.sites, result.pooled) == (expected.sites, expected.pooled)


def test_labels_that_resemble_the_document_stay_labels():
    labels = ['],"sites":{', '"pooled":[', "],", "]"]
    column = f'ward = {{type = "category", values = {json.dumps(labels)}}}'
    schema = parse_schema(f'dataset = "patients"\nkey = "id"\n[columns]\n{column}')
    fields = {"kind": "histogram", "by": [{"column": "ward"}], **EXACT}
    result = create_result(fields, range(4), schema=schema)
    assert result.axes[0].labels == labels
    assert result.sites["site-001"].values == [cell.estimate for cell in result.pooled]


def test_every_truncated_document_is_refused(release):
    for size_bytes in range(len(release.document)):
        with pytest.raises(errors.UnsupportedFormat, match="not a release document"):
            Release(release.document[:size_bytes])


def test_data_frames(release):
    frame = release.statistics[1].to_pandas()
    assert frame["estimate"].tolist() == [15, 26, 37] and frame["estimate"].dtype == np.int64
    assert frame["smoker"].isna().tolist() == [False, False, True]
    assert frame.attrs["includes_sampling_error"] is False

    frame = release.to_pandas(per_site=True)
    assert len(frame) == 2 * (1 + 3 + 3)
    count_rows = frame[frame["statistic"] == 0]
    assert (count_rows["high"] - count_rows["estimate"]).tolist() == [20, 20]
    mean_rows = frame[(frame["statistic"] == 2) & (frame["site"] == "site-002")]
    expected = release.statistics[2].sites["site-002"].values
    assert mean_rows["estimate"].tolist() == pytest.approx(expected)


def test_tables_name_their_filter(release):
    assert str(release.statistics[0].to_table()).splitlines()[:2] == [
        "count, rho 0.005",
        "where age BETWEEN 65 AND 120",
    ]
    table = release.statistics[2].get_means(only={"sex": "male"}, sampling_error=True)
    fields = json.loads(table.to_json())
    assert (fields["subset"], fields["includes_sampling_error"]) == ("only sex: male", True)


def test_notebook_view_shows_labels_as_text(unusual_release):
    tags, texts, parser = set(), [], HTMLParser()
    parser.handle_starttag = lambda tag, attributes: tags.add(tag)
    parser.handle_data = texts.append
    parser.feed(unusual_release._repr_html_())
    assert "<b>ward</b>" in texts and any(text.startswith("where low") for text in texts)
    assert "<b>ward" not in unusual_release._repr_html_() and "table" in tags


def test_csv_and_text_show_labels_as_text(unusual_release):
    file, table = io.StringIO(newline=""), unusual_release.to_table(include_sites=True)
    table.write_csv(file)
    rows = list(csv.DictReader(io.StringIO(file.getvalue(), newline="")))
    expected = [f"'{label}" if label[0] in "=-" else label for label in UNUSUAL_LABELS]
    assert [row["low_"] for row in rows] == expected
    assert [row["estimate"] for row in rows] == list(map(str, range(-3, 4)))
    assert all(line.isprintable() for line in str(table).split("\n"))


def test_preview_of_a_large_table_is_bounded():
    axis = {"column": "zip3", "edges": list(range(1000))}
    result = create_result({"kind": "histogram", "by": [axis], **EXACT}, range(1000))
    assert result._repr_html_().count("<tr>") == 41
    assert "first 40 of 1,000 rows" in repr(result)


def test_forest_plot_shows_each_site_and_the_pooled_value(release):
    result = release.statistics[2]
    (axes,) = result.plot(per_site=True).axes
    labels = {label.get_position()[1]: label.get_text() for label in axes.get_yticklabels()}
    drawn = {
        labels[start[1]]: (start[0], end[0])
        for collection in axes.collections
        for start, end in collection.get_segments()
        if start[1] == end[1]
    }
    row, pooled = result.to_site_table().to_records()[3], result.pooled[1]
    assert drawn["male, site-002"] == (row["low"], row["high"]) and len(drawn) == 9
    assert drawn["male, all sites"] == pytest.approx((pooled.low, pooled.high))


def test_release_plot_has_one_panel_per_statistic(release):
    figure = release.plot()
    assert len(figure.axes) == 3
    assert [bar.get_width() for bar in figure.axes[1].patches] == [15, 26, 37]


def test_plot_renders_labels_as_text(unusual_release):
    figure = unusual_release.statistics[0].get_totals(by="low", only={"low": ["$x^$"]}).plot()
    figure.savefig(io.BytesIO(), format="png")
    assert figure.axes[0].get_yticklabels()[0].get_text() == r"\$x^\$"


@pytest.mark.parametrize(("column_count", "line_count", "image_count"), [(3, 3, 0), (20, 0, 1)])
def test_large_histograms_are_steps_or_a_heat_map(column_count, line_count, image_count):
    axes = [
        {"column": "admissions", "edges": list(range(column_count + 1))},
        {"column": "age", "edges": list(range(101))},
    ]
    result = create_result({"kind": "histogram", "by": axes, **EXACT}, range(100 * column_count))
    panel = result.plot().axes[0]
    assert (len(panel.lines), len(panel.images)) == (line_count, image_count)
    drawn = panel.images[0].get_array()[1] if image_count else panel.lines[1].get_ydata()
    assert drawn.tolist() == list(range(100, 200))
    if image_count:
        with pytest.raises(ValueError, match="at most 1000 rows"):
            result.plot(per_site=True)


@pytest.mark.parametrize(
    ("module", "method"), [("pandas", "to_pandas"), ("matplotlib.pyplot", "plot")]
)
def test_missing_extra_names_the_remedy(release, monkeypatch, module, method):
    monkeypatch.setitem(sys.modules, module, None)
    with pytest.raises(ImportError, match=r"pip install 'stickystats\[analysis\]'"):
        getattr(release, method)()


def test_offline_verification(release, tmp_path):
    release.save(tmp_path / "release.json")
    (tmp_path / "roster.json").write_bytes(encode_roster(2))
    loaded = Release.load(tmp_path / "release.json")
    verification = loaded.verify(tmp_path / "roster.json")
    assert verification.site_names == ("site-001", "site-002")
    assert not verification.is_roster_confirmed and "not confirmed" in str(verification)
    assert loaded.verify(encode_roster(2), roster_id=release.roster).is_roster_confirmed
    with pytest.raises(errors.ConfigurationError, match="saved roster"):
        loaded.verify()


@pytest.mark.parametrize(
    ("old", "new", "site_count", "roster_id", "message"),
    [
        (b"[10,20,30]", b"[10,21,30]", 2, None, "site-002: the signature"),
        (b'"estimate":26', b'"estimate":27', 2, None, "differs at byte"),
        (b"", b"", 3, None, "roster="),
        (b"", b"", 2, "00" * 32, "expected roster_id"),
    ],
)
def test_verification_fails(release, old, new, site_count, roster_id, message):
    altered = Release(release.document.replace(old, new))
    with pytest.raises(errors.VerificationFailed, match=message):
        altered.verify(encode_roster(site_count), roster_id=roster_id)


@pytest.mark.parametrize("roster", [b"[]", b'{"format": 1}', b"\xff"])
def test_unreadable_roster_is_refused(release, roster):
    with pytest.raises(errors.UnsupportedFormat, match="roster"):
        release.verify(roster)


def test_newer_roster_format_is_refused(release):
    with pytest.raises(errors.UnsupportedFormat, match="the roster has format 2"):
        release.verify(b'{"format": 2}')


def test_pickle_holds_only_the_document(release):
    attached = Release(release.document, lambda roster_id: encode_roster(2))
    assert attached.verify().roster_id == release.roster
    assert pickle.loads(pickle.dumps(attached)) == release
