"""Which certificates a stored revocation list covers."""

import errno
import time
from unittest.mock import Mock

import pytest

from stickystats.cluster.certificates import credentials
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.provisioning.groups import read_authority
from stickystats.runtime.net import revocations
from stickystats.runtime.net.connection import Identity
from stickystats.runtime.net.revocations import Revocations
from stickystats.runtime.net.trust import TrustStore
from tests.cluster.test_interrupted_commands import create_cluster


@pytest.fixture
def directory(tmp_path):
    create_cluster(tmp_path)
    return tmp_path / "site-01"


def sign_cutoff(directory, holder, cutoff_s):
    store = credentials._open_store(directory)
    credentials._sign_list(directory, store, Revocations(cutoffs_s={holder: cutoff_s}))


def is_admin_revoked(directory, not_before_s, exempt_cutoffs=""):
    trust = TrustStore(list_nodes(directory)[0].config, lambda pem: None)
    return trust.is_revoked(Identity("site-01", "admin", 1, not_before_s, exempt_cutoffs))


@pytest.mark.parametrize("now_s", [500, 1000])
def test_later_revocation_covers_an_exempt_certificate(directory, monkeypatch, now_s):
    first = Revocations(cutoffs_s={"admin": 900})
    pem = revocations.create_revocation_list(*read_authority(directory), 1, first)
    (directory / "site-01.crl").write_bytes(pem)
    monkeypatch.setattr(revocations, "time", Mock(time=lambda: now_s))
    sign_cutoff(directory, "admin", 300)
    sign_cutoff(directory, "admin", 200)
    monkeypatch.setattr(revocations, "time", time)
    sign_cutoff(directory, "site-01-r1", 950)
    assert is_admin_revoked(directory, 899)
    assert is_admin_revoked(directory, 299, "900")
    assert is_admin_revoked(directory, 199, "300 900")
    assert not is_admin_revoked(directory, 200, "300 900")
    assert credentials._open_store(directory).list_cutoffs_s("site-01", "admin") == [200, 300, 900]


def test_certificate_stays_revoked_while_its_list_is_unreadable(directory, monkeypatch):
    sign_cutoff(directory, "admin", 300)
    monkeypatch.setattr(revocations, "read_with_retry", Mock(side_effect=OSError(errno.EIO, "")))
    assert is_admin_revoked(directory, 299)
