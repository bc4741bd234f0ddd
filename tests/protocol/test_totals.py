import json
from pathlib import Path

import pytest

from stickystats.protocol.totals import extract_totals
from tests.support.documents import remove_site_values

DELIMITERS = '],"sites":{ },"pooled":[ ],"masked":{ ],"statistics":[ ,"signature":"ab"'


@pytest.mark.parametrize("name", ["golden_document.json", "golden_pooled_document.json"])
@pytest.mark.parametrize("text", ["female", DELIMITERS])
def test_totals_are_the_document_without_site_values_and_signatures(name, text):
    document = Path(__file__).with_name(name).read_bytes().strip()
    for original in (b'"female"', b'"smoker"', b'"patients"'):
        document = document.replace(original, json.dumps(text).encode())
    assert json.loads(extract_totals(document)) == remove_site_values(json.loads(document))
