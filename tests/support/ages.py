"""A one-column dataset whose counts show exactly which snapshot a release used."""

from itertools import count

from tests.support.network import wait_until

SCHEMA_TEXT = """
dataset = "people"
key = "id"

[columns.age]
type = "integer"
min = 0
max = 120
nullable = true
"""
BUDGET = "epsilon=100000000"
# Noise is nonzero with probability below 2 * exp(-epsilon), so these counts are exact.
_epsilons = count(100)


def write_schema(directory):
    path = directory / "people.schema.toml"
    path.write_text(SCHEMA_TEXT)
    return path


def write_rows(path, row_count):
    path.write_text("id,age\n" + "".join(f"{index},{index % 90}\n" for index in range(row_count)))
    return path


def publish_rows(network, site, snapshot, row_count, **options):
    source = write_rows(network.directory.parent / f"{site}-{snapshot}.csv", row_count)
    return network.publish(site, snapshot, source, **options)


def create_new_count():
    """Return a statistic that no earlier call returned."""
    return {"kind": "count", "epsilon": str(next(_epsilons))}


def get_counts(response):
    """Return (snapshot, count) by site, from a release of one count."""
    assert response.status == 200, response.body
    document = response.json()
    values = document["statistics"][0]["sites"]
    return {
        site["name"]: (site["snapshot"], values[site["name"]]["values"][0])
        for site in document["sites"]
    }


def request_new_counts(network, **options):
    return get_counts(network.request_release([create_new_count()], **options))


def assert_refused(response, code, sites):
    assert response.status == 409, response.body
    assert (response.json()["code"], response.json()["sites"]) == (code, sites)


def get_settled_budgets(network):
    """Wait until nothing is reserved and the coordinator agrees with every site's ledger."""

    def get_agreed_budgets():
        budgets = {site: network.get_budget(site) for site in network.sites}
        is_settled = all(budget["reserved"] == "0" for budget in budgets.values())
        return budgets if is_settled and budgets == network.get_coordinator_budgets() else None

    return wait_until(get_agreed_budgets, description="the ledgers agree")


def list_stores(network, name):
    return sorted((network.get_data_directory(name) / "stores").glob("*"))


def corrupt_store(store_directory):
    """Invert one byte in the middle of the rows."""
    path = store_directory / "rows.bin"
    offset = path.stat().st_size // 2
    inverted = bytes([path.read_bytes()[offset] ^ 0xFF])
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(inverted)
