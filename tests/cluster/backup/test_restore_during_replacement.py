"""A restore of a backup that was created after step 1 of an authority's replacement."""

from datetime import UTC, datetime

from stickystats.cluster.certificates.authority import add_authority
from stickystats.cluster.certificates.credentials import replace_restored_certificates
from stickystats.cluster.provisioning.groups import read_authority
from stickystats.runtime.net.certificates import get_serial
from stickystats.runtime.net.revocations import RevocationStore
from tests.cluster.test_interrupted_commands import create_cluster


def test_restore_revokes_the_admin_certificate_of_the_backup(tmp_path):
    create_cluster(tmp_path)
    add_authority(directory := tmp_path / "site-01")
    serial = get_serial((directory / "admin.pem").read_bytes())
    replace_restored_certificates(directory, datetime.now(UTC), False)
    store = RevocationStore(directory)
    store.load_lists("site-01", read_authority(directory).certificate)
    assert serial in store.get_revocations("site-01").serials
