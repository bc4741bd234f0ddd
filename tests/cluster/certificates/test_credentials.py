import pytest

from stickystats.cluster.certificates.credentials import SUPERSEDED_NAME, renew_certificates
from stickystats.cluster.provisioning.layout import init_cluster
from stickystats.consensus.errors import UnsupportedFormat
from stickystats.demo.synthetic import SCHEMA_PATH
from stickystats.privacy.amounts import parse_cost


def test_newer_list_of_superseded_certificates_is_refused(tmp_path):
    init_cluster(tmp_path, 1, SCHEMA_PATH, parse_cost("rho=1"))
    directory = tmp_path / "site-01"
    certificate = (directory / "admin.pem").read_bytes()
    (directory / SUPERSEDED_NAME).write_text('{"format": 2, "serials": []}')
    with pytest.raises(UnsupportedFormat, match=r"superseded\.json has format version 2"):
        renew_certificates(directory)
    assert (directory / "admin.pem").read_bytes() == certificate
