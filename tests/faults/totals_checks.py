"""The checks of a record that concern `view=totals`."""

import json
from collections import defaultdict
from collections.abc import Iterator

from tests.faults.history import History
from tests.faults.record import Json


def get_expected_totals(document: Json) -> Json:
    """Return `document` without the fields that docs/api.md lists."""

    def omit_field(fields: Json, name: str) -> Json:
        return {key: value for key, value in fields.items() if key != name}

    return omit_field(document, "masked") | {
        "sites": [omit_field(site, "signature") for site in document["sites"]],
        "statistics": [omit_field(result, "sites") for result in document["statistics"]],
    }


def check_totals_match_documents(history: History) -> Iterator[str]:
    """A release has one totals view, with its document's values and none of a single site."""
    for call in history.unmatched_views:
        yield f"a totals view has no document: {call}"
    digests_by_release = defaultdict(set)
    for call in history.calls:
        if call.totals_digest is not None:
            digests_by_release[call.release_id].add(call.totals_digest)
    for release_id, digests in digests_by_release.items():
        if len(digests) > 1:
            yield f"release {release_id} has several totals views"
        expected = get_expected_totals(history.releases[release_id].document)
        if any(json.loads(history.record.documents[digest]) != expected for digest in digests):
            yield f"the totals view of release {release_id} differs from its document"
