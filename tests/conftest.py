from contextlib import ExitStack

import pytest
from hypothesis import HealthCheck, settings

# These start first, so that none runs alone at the end.
SLOW_PATHS = (
    "tests/atlas/",
    "tests/console/",
    "tests/faults/",
    "tests/ingest/test_load_properties.py",
    "tests/joining/",
    "tests/recovery/",
    "tests/runtime/test_storage_faults.py",
    "tests/simulation/",
    "tests/site/",
    "tests/store/",
)
# These have no fixture of module scope, and are too slow for one worker.
SPLIT_PATHS = (
    "tests/recovery/test_cold_start.py",
    "tests/recovery/test_command_faults.py",
    "tests/recovery/test_start_faults.py",
    "tests/simulation/test_simulation.py",
)

# The default deadline times each example, and so fails on a busy machine.
# `--hypothesis-profile explore` tries other examples in each run.
settings.register_profile(
    "explore",
    deadline=None,
    database=None,
    derandomize=False,
    suppress_health_check=[HealthCheck.too_slow],
)
settings.register_profile("seeded", settings.get_profile("explore"), derandomize=True)
settings.load_profile("seeded")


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


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config, log):
    from xdist.scheduler import LoadFileScheduling

    class Scheduler(LoadFileScheduling):
        def _split_scope(self, nodeid):
            return nodeid if nodeid.startswith(SPLIT_PATHS) else super()._split_scope(nodeid)

    return Scheduler(config, log) if config.getoption("dist") == "loadfile" else None


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: not item.nodeid.startswith(SLOW_PATHS))
