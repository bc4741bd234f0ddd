"""Invitations and `site init` against a real coordinator."""

import base64
import ssl
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
from msgspec.structs import replace

from stickystats.cluster import processes
from stickystats.cluster.certificates.site_keys import read_member
from stickystats.cluster.monitoring.status import get_cluster_status, list_nodes
from stickystats.cluster.network import OperatorClient, init_network
from stickystats.cluster.provisioning.joining import JoinError, init_site, load_invitation
from stickystats.protocol.joining import encode_invitation
from stickystats.protocol.keys import get_member
from stickystats.protocol.roster import get_key_fingerprint
from stickystats.runtime.net.certificates import create_authority
from stickystats.runtime.net.rpc import RpcError
from tests.support.network import run_command, wait_until
from tests.support.organisations import start_proxy, stop_groups
from tests.support.timeouts import check_timeout_error


@pytest.fixture(scope="module")
def coordinator_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("operator") / "coordinator"
    init_network(directory)
    try:
        processes.start_cluster(directory)
        yield directory
    finally:
        stop_groups(directory)


@pytest.fixture
def operator(coordinator_directory, tmp_path):
    yield OperatorClient(coordinator_directory)
    stop_groups(tmp_path)


def get_site(operator, name):
    return next(site for site in operator.get_overview().sites if site.name == name)


def check_join_error(pattern, *arguments, **options):
    return check_timeout_error(
        JoinError, pattern, lambda timeout_s: init_site(*arguments, **options, timeout_s=timeout_s)
    )


def test_invitation_admits_one_set_of_keys_and_repeats_are_harmless(operator, tmp_path):
    invitation = operator.invite_site("single", tmp_path / "invitation.json")

    def try_join(index):
        try:
            return init_site(tmp_path / f"site-{index}", invitation, replica_count=1)
        except JoinError as error:
            assert "already used with other keys" in str(error)

    with ThreadPoolExecutor(4) as executor:
        members = list(executor.map(try_join, range(4)))
    (member,) = filter(None, members)
    assert list(map(try_join, range(4))) == members
    assert get_site(operator, "single").fingerprint == get_key_fingerprint(member)
    with pytest.raises(RpcError, match="has already joined"):
        operator.invite_site("single", tmp_path / "second.json")
    assert not (tmp_path / "second.json").exists()
    assert all(path.stat().st_mode & 0o077 == 0 for path in tmp_path.rglob("*"))


def test_join_with_a_low_order_exchange_key_is_refused(operator, tmp_path, monkeypatch):
    invitation = operator.invite_site("low-order", tmp_path / "invitation.json")
    monkeypatch.setattr(
        "stickystats.cluster.certificates.site_keys.get_member",
        lambda *arguments: replace(get_member(*arguments), exchange_key=bytes(32)),
    )
    with pytest.raises(JoinError, match="exchange_key of low-order"):
        init_site(tmp_path / "site", invitation, replica_count=1)
    monkeypatch.undo()
    assert init_site(tmp_path / "site", invitation).name == "low-order"


def test_coordinator_stores_no_part_of_the_credential(operator, coordinator_directory, tmp_path):
    invitation = operator.invite_site("hashed", tmp_path / "invitation.json")
    init_site(tmp_path / "site", invitation)
    key_lines = invitation.key.splitlines()[1:-1]
    secrets = [
        key_lines[1].encode(),
        base64.b64decode("".join(key_lines)),
        ssl.PEM_cert_to_DER_cert(invitation.certificate),
    ]
    for path in [*coordinator_directory.rglob("*"), *(tmp_path / "site").rglob("*")]:
        assert not path.is_file() or not any(secret in path.read_bytes() for secret in secrets)


def test_expired_replaced_and_revoked_invitations_are_refused(operator, tmp_path):
    directory = tmp_path / "site"
    expired = operator.invite_site("late", tmp_path / "1.json", timedelta(milliseconds=1))
    with pytest.raises(JoinError, match="expired at"):
        init_site(directory, expired)
    member = read_member(directory)
    revoked = operator.invite_site("late", tmp_path / "2.json")
    operator.remove_site("late")
    current = operator.invite_site("late", tmp_path / "3.json")
    for invitation in (expired, revoked):
        check_join_error(r"revoked or replaced|not the current one", directory, invitation)
    assert init_site(directory, current) == member


def test_invitation_is_bound_to_its_name_and_to_the_coordinator(operator, tmp_path):
    invitation = operator.invite_site("bound", tmp_path / "invitation.json")
    operator.invite_site("other", tmp_path / "other.json")
    with pytest.raises(JoinError, match="not the current one of site 'other'"):
        init_site(tmp_path / "renamed", replace(invitation, site="other"))
    authority = create_authority("coordinator").certificate.decode()
    other = replace(invitation, coordinator_authority=authority)
    check_join_error("certificate verify failed", tmp_path / "site", other)
    with pytest.raises(ValueError, match="another network"):
        init_site(tmp_path / "site", invitation)
    assert get_site(operator, "bound").state == "invited"


def test_join_is_retried_with_the_same_keys_after_a_proxy_refusal(operator, tmp_path):
    invitation = operator.invite_site("proxied", tmp_path / "invitation.json")
    directory = tmp_path / "site"
    with start_proxy(invitation.coordinators.values()) as proxy:
        proxy_url = proxy.url.replace("secret", "typo")
        error = check_join_error("status 407", directory, invitation, 1, proxy=proxy_url)
        assert "typo" not in str(error)
        member = read_member(directory)
        with pytest.raises(ValueError, match="already has replicas"):
            init_site(directory, invitation, replica_count=3)
        assert init_site(directory, invitation, proxy=proxy.url) == member
    assert [node.config.proxy for node in list_nodes(directory)] == [proxy.url]


def test_join_survives_the_loss_of_the_coordinator_leader(
    operator, coordinator_directory, tmp_path
):
    invitation = operator.invite_site("failover", tmp_path / "invitation.json")
    statuses = get_cluster_status(coordinator_directory)
    leader = next(status.name for status in statuses if status.state == "leader")
    processes.stop_cluster(coordinator_directory, node=leader)
    try:
        assert init_site(tmp_path / "site", invitation).name == "failover"
    finally:
        processes.start_cluster(coordinator_directory)


def test_removed_site_is_disconnected_until_it_is_invited_again(operator, tmp_path):
    directory = tmp_path / "site"
    invitation = operator.invite_site("removed", tmp_path / "1.json")
    init_site(directory, invitation, replica_count=1)
    processes.start_cluster(directory)
    wait_until(lambda: get_site(operator, "removed").state == "connected")

    operator.remove_site("removed")
    log_path = list_nodes(directory)[0].log_path
    wait_until(lambda: log_path.read_text().count("is not certified by the authority") >= 3)
    assert get_site(operator, "removed").state == "removed"
    wait_until(
        lambda: "no connection" in run_command("cluster", "status", directory, check=False).stdout
    )
    check_join_error("revoked or replaced", directory, invitation)

    init_site(directory, operator.invite_site("removed", tmp_path / "2.json"))
    wait_until(lambda: get_site(operator, "removed").state == "connected")
    wait_until(
        lambda: (
            "no connection" not in run_command("cluster", "status", directory, check=False).stdout
        )
    )


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"format": 2}, "format is 2; this version reads 1"),
        ({"site": "../escape"}, "site name"),
        ({"coordinators": {}}, "lists no coordinator"),
        ({"coordinator_authority": "text"}, "not a valid invitation"),
    ],
)
def test_invalid_invitation_file_creates_nothing(operator, tmp_path, change, message):
    path = tmp_path / "invitation.json"
    path.write_bytes(encode_invitation(replace(operator.invite_site("invalid", path), **change)))
    with pytest.raises(ValueError, match=message):
        load_invitation(path)
    result = run_command("site", "init", tmp_path / "site", "--invitation", path, check=False)
    assert result.returncode == 1 and message in result.stderr
    assert not (tmp_path / "site").exists()
