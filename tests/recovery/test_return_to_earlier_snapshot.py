"""Publishing an intact earlier snapshot makes it current, whatever the state of other stores."""

import shutil

from tests.support import ages
from tests.support.network import wait_until
from tests.support.recovery import start_ages_network

SITE = "site-01"


def test_intact_snapshot_becomes_current_while_the_current_store_is_missing(
    create_network, tmp_path
):
    options = {"site_count": 1, "coordinator_count": 1, "replica_count": 3}
    network = start_ages_network(create_network, tmp_path, **options)
    names = [f"{SITE}-r1", f"{SITE}-r2"]

    def list_stores():
        return {path for name in names for path in ages.list_stores(network, name)}

    def has_logged_loss(name):
        return any("missing or damaged" in it and "later" in it for it in network.read_log(name))

    ages.publish_rows(network, SITE, "earlier", 5000)
    earlier_stores = list_stores()
    ages.publish_rows(network, SITE, "later", 5001)
    network.stop_node(f"{SITE}-r3")  # Its peers' copies of `later` then stay in "copying".
    for path in list_stores() - earlier_stores:
        shutil.rmtree(path)
    wait_until(lambda: all(map(has_logged_loss, names)))
    ages.publish_rows(network, SITE, "earlier", 5000)
    assert ages.request_new_counts(network) == {SITE: ("earlier", 5000)}
