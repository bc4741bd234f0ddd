"""Tables follow the request's `by`, although a document's axes have a canonical order."""

import itertools

import numpy as np
import pytest

from stickystats import Release
from stickystats.client.names import RequestedStatistic
from stickystats.protocol.document import assemble_document, expand_document
from stickystats.query.request import ReleaseRequest, canonicalize_request
from tests.support.documents import create_assembly_job
from tests.support.events.fixtures import SCHEMA
from tests.support.results import EXACT

AXES = {  # In the document's order.
    "birth_year": {"column": "birth_year", "edges": [1900, 1930, 1950, 1970, 2000]},
    "smoker": {"column": "smoker"},
    "case": {"cases": ["sex = 'female'"]},
}


@pytest.mark.parametrize("per_site", [False, True])
@pytest.mark.parametrize("names", list(itertools.permutations(AXES)))
def test_columns_and_rows_follow_the_order_of_by(names, per_site):
    fields = {"kind": "histogram", "by": [AXES[name] for name in names], **EXACT}
    request = canonicalize_request(ReleaseRequest(dataset="clinical", statistics=[fields]), SCHEMA)
    document = expand_document(assemble_document(create_assembly_job(request, np.arange(24)[None])))
    release = Release(document, None, [RequestedStatistic(fields, list(map(names.index, AXES)))])
    canonical_frame = Release(document).statistics[0].to_pandas(per_site)
    frame = release.statistics[0].to_pandas(per_site)
    assert tuple(frame.columns[:3]) == names
    assert release.to_pandas(per_site).iloc[:, 2:5].equals(frame.iloc[:, :3])
    expected = np.arange(24).reshape(4, 3, 2).transpose(list(map(list(AXES).index, names)))
    assert frame["estimate"].tolist() == expected.ravel().tolist()
    sorted_frame = frame.sort_values("estimate", ignore_index=True)
    assert sorted_frame[canonical_frame.columns].equals(canonical_frame)
