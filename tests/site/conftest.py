import pytest

from tests.support import ages


@pytest.fixture
def network(create_network, tmp_path):
    """Two sites of 3 replicas on snapshot s1, with 10 and 20 rows."""
    schema_path = ages.write_schema(tmp_path)
    network = create_network(schema_path=schema_path, budget=ages.BUDGET, coordinator_count=1)
    ages.publish_rows(network, "site-01", "s1", 10)
    ages.publish_rows(network, "site-02", "s1", 20)
    return network
