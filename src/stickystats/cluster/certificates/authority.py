"""Replaces a group's certificate authority, in steps that each leave every connection valid.

1. `add_authority`: authority.pem lists a new authority first, then the old ones. All are trusted.
2. `renew_certificates`: the first authority issues every certificate.
3. `drop_old_authorities`: only the first is trusted.

The replicas restart after each step, and the next step checks that they did.
"""

from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from stickystats.cluster.certificates.credentials import check_running_replicas, sign_revocations
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.provisioning.groups import (
    AUTHORITY_KEY_NAME,
    AUTHORITY_NAME,
    list_usable_authorities,
)
from stickystats.runtime.config import COORDINATOR_GROUP, load_group_config
from stickystats.runtime.files import write_private_file
from stickystats.runtime.net.certificates import (
    check_authority,
    create_authority,
    list_fingerprints,
)


def add_authority(group_directory: Path) -> Path:
    """Return the file of trusted authorities. The old authority's key is not needed.

    If present, that key follows the new one in its file, for `replace_restored_certificates`.
    """
    authority = create_authority(load_group_config(group_directory).group)
    path, key_path = group_directory / AUTHORITY_NAME, group_directory / AUTHORITY_KEY_NAME
    try:
        old_keys = [item.key for item in list_usable_authorities(group_directory)]
    except FileNotFoundError:
        old_keys = []
    write_private_file(path, authority.certificate + path.read_bytes())
    write_private_file(key_path, b"".join([authority.key, *old_keys]))
    return path


def drop_old_authorities(group_directory: Path) -> Path:
    path = load_group_config(group_directory).authority_file
    if len(list_fingerprints(path.read_bytes())) == 1:
        raise ValueError(f"{path} lists one authority; see `certificates replace-authority`")
    remedy = "has a certificate from an old authority; run `certificates renew`, and restart it"
    check_running_replicas(group_directory, "issuing_authority", remedy)
    sign_revocations(group_directory)
    return keep_newest_authority(group_directory)


def keep_newest_authority(group_directory: Path) -> Path:
    newest = list_usable_authorities(group_directory)[0]
    write_private_file(group_directory / AUTHORITY_KEY_NAME, newest.key)
    return write_private_file(load_group_config(group_directory).authority_file, newest.certificate)


def read_coordinator_authorities(path: Path) -> bytes:
    try:
        check_authority(content := path.read_bytes(), COORDINATOR_GROUP)
    except ValueError as error:
        raise ValueError(f"{path} is not the coordinator's authority.pem: {error}") from None
    certificates = x509.load_pem_x509_certificates(content)
    return b"".join(item.public_bytes(Encoding.PEM) for item in certificates)


def set_coordinator_authorities(site_directory: Path, authorities: bytes) -> list[Path]:
    """Return the files that were replaced, one for each site under `site_directory`."""
    configs = [node.config for node in list_nodes(site_directory)]
    paths = sorted({path for config in configs if (path := config.coordinator_authority_file)})
    if not paths:
        raise ValueError(f"{site_directory} holds no site")
    return [write_private_file(path, authorities) for path in paths]
