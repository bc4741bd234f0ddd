"""Each rendering of a result names what it omits, and defines its generated names."""

import pickle

import matplotlib
import numpy as np
import pytest
from matplotlib import pyplot
from matplotlib.text import Text

from stickystats import Release
from stickystats.cli.analyst.shared_options import Output
from stickystats.client.client import print_progress
from stickystats.client.errors import UnsupportedFormat
from stickystats.client.resources import Pending
from stickystats.protocol.document import assemble_document, expand_document
from stickystats.query.request import ReleaseRequest, canonicalize_request
from tests.support.documents import create_assembly_job
from tests.support.events.fixtures import SCHEMA
from tests.support.results import EXACT


@pytest.fixture(scope="module")
def release():
    fields = {"kind": "histogram", "by": [{"column": "lab", "values": ["4548-4"]}], **EXACT}
    define = {"lab": "first(labs).code"}
    request = ReleaseRequest(dataset="clinical", define=define, statistics=[fields])
    job = create_assembly_job(canonicalize_request(request, SCHEMA), np.array([[3, 4]]))
    return Release(expand_document(assemble_document(job)), missing_sites=["site-03"])


def test_tables_name_the_missing_sites(release, capsys):
    for result in (release.statistics[0], pickle.loads(pickle.dumps(release)).statistics[0]):
        assert "without site-03" in repr(result)
        assert "without site-03" in str(result.get_totals())
    Output(as_csv=True).write_table(release.statistics[0].get_totals())
    assert "without site-03" in capsys.readouterr().err


def test_derived_table_says_that_a_code_axis_omits_other_codes(release):
    assert "whose value1 is a code that the axis lacks" in str(release.statistics[0].get_totals())


def test_each_rendering_defines_the_generated_names_once(release, capsys):
    matplotlib.use("agg")
    figure = release.plot()
    plot_text = "\n".join({text.get_text() for text in figure.findobj(Text)})
    pyplot.close(figure)
    Output().write_release(release, include_sites=False)
    texts = [repr(release.statistics[0]), release._repr_html_(), plot_text, capsys.readouterr().out]
    assert [text.count("value1 = ") for text in texts] == [1] * len(texts)


def test_progress_has_the_id_that_cancels_a_request(capsys):
    print_progress(Pending("ab" * 32, ["site-01"]))
    assert "ab" * 32 in capsys.readouterr().err


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (b'"inputs"', b'"inputx"'),
        (b'"events"', b'"eventx"'),
        (b'"type":"code"', b'"type":1'),
    ],
)
def test_damaged_definition_raises_a_client_error(release, old, new):
    with pytest.raises(UnsupportedFormat, match="not a release document"):
        Release(release.document.replace(old, new)).statistics[0].get_totals()
