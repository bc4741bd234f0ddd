import pytest

from tests.support.identity_provider import require_provider, start_provider
from tests.support.network import start_network


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    require_provider()
    with start_network(tmp_path_factory.mktemp("network"), 1, replica_count=1) as network:
        network.publish_all()
        yield network


@pytest.fixture(scope="module")
def provider(tmp_path_factory, network):
    with start_provider(tmp_path_factory.mktemp("provider"), network) as provider:
        provider.enable_sign_on()
        yield provider


@pytest.fixture
def reconfigured_provider(provider):
    """For a test that changes the settings, which are restored afterwards."""
    yield provider
    provider.enable_sign_on()
