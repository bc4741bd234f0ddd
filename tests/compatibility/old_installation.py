"""Checks the disks and the backups of an earlier installation that has a request pending.

    python -m tests.compatibility.old_installation OLD_PYTHON...

Each interpreter has a released version installed. That version then finishes the pending
request, and this one must give the same documents and charges, from the disks and from the backups.
"""

import shutil
import sys
import tempfile
from contextlib import closing
from functools import partial
from pathlib import Path

from tests.support import ages
from tests.support.network import Network, run_command
from tests.support.released_build import run_released_command

SITE_COUNT, DATASET = 2, "people"
GROUPS = ("site-02", "site-01", "coordinator")
SAVED, PENDING, UNASKED = (
    [{"kind": "count", "where": f"age > {age}", "rho": "0.01"}] for age in (20, 40, 60)
)


def request_documents(network):
    responses = list(map(network.request_release, (SAVED, PENDING, UNASKED)))
    assert not (errors := [item.body for item in responses if item.status != 200]), errors
    budgets = network.get_coordinator_budgets()
    return [item.body for item in responses], {site: budgets[site]["charged"] for site in budgets}


def check_installation(run_old, root):
    directory, passphrase = root / "cluster", ("--passphrase-file", root / "passphrase")
    passphrase[1].write_text("correct horse battery staple")

    def check_answers(restored_sites=()):
        with closing(Network(directory, SITE_COUNT, DATASET)) as network:
            network.start_all()
            for site in restored_sites:
                run_command("site", "restore", directory / site, "--yes")
                options = ("--dataset", DATASET, "--spent", "rho=0")
                run_command("site", "account", directory / site, *options)
                network.publish(site, "s1", source)  # A backup has no rows.
            response = network.get_release(pending_id)
            if restored_sites:  # The undecided request is refused at no cost, and sent again.
                assert response.status == 409, response
            else:
                assert response.body == expected[0][1], response
            assert request_documents(network) == expected
            run_command("cluster", "reconcile", directory)
            assert not network.get_logged_exceptions()

    options = ("--sites", SITE_COUNT, "--schema", ages.write_schema(root), "--budget", "rho=1")
    run_old("cluster", "init", directory, *options)
    with closing(Network(directory, SITE_COUNT, DATASET)) as network:
        run_old("cluster", "up", directory)
        source = ages.write_rows(root / "rows.csv", 500)
        for site in network.sites:
            options = ("--dataset", DATASET, "--snapshot", "s1", source)
            run_old("site", "publish", directory / site, *options)
        assert network.request_release(SAVED).status == 200
        run_old("backup", "create", directory / "site-02", root / "site-02.backup", *passphrase)
        network.kill_node(*network.get_names("site-02"))
        response = network.request_release(PENDING, wait_s=2)
        assert response.status == 202, response
        pending_id = response.json()["id"]
        for group in GROUPS[1:]:
            run_old("backup", "create", directory / group, root / f"{group}.backup", *passphrase)
        network.kill_node(*network.nodes)
        shutil.copytree(directory, root / "disks")
        run_old("cluster", "up", directory)
        expected = request_documents(network)

    shutil.rmtree(directory)
    (root / "disks").rename(directory)
    check_answers()
    for group in GROUPS:
        shutil.rmtree(directory / group)
        backup = root / f"{group}.backup"
        run_command("backup", "verify", backup, *passphrase)
        run_command("backup", "restore", backup, directory / group, *passphrase, "--yes")
    check_answers(GROUPS[:-1])


if __name__ == "__main__":
    for interpreter in sys.argv[1:]:
        with tempfile.TemporaryDirectory() as temporary_directory:
            check_installation(
                partial(run_released_command, interpreter), Path(temporary_directory)
            )
        print(f"{interpreter}: equal documents and charges", flush=True)
