from contextlib import ExitStack

import pytest
from hypothesis import settings

# The default deadline times each example, and so fails on a busy machine.
settings.register_profile("untimed", settings.default, deadline=None)
settings.load_profile("untimed")


@pytest.fixture
def create_network(tmp_path_factory):
    """Return a function like `support.network.start_network`; its networks stop at teardown."""
    from tests.support.network import start_network

    with ExitStack() as cleanup:

        def create(**options):
            directory = tmp_path_factory.mktemp("network")
            network = cleanup.enter_context(start_network(directory, **options))
            cleanup.callback(network.print_logs)  # Shown only if the test fails.
            return network

        yield create
