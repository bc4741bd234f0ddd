"""A catalogue search of the documented length fits the request line in any script."""

from urllib.parse import urlencode

from stickystats.coordinator.api.endpoints.catalogue import MAX_FILTER_LENGTH, MAX_SEARCH_LENGTH

CHARACTER = "\U00020bb7"  # Four bytes in UTF-8.


def test_longest_search_reaches_the_parser(create_network):
    network = create_network(site_count=1, replica_count=1, coordinator_count=1)
    where = "sex = '".ljust(MAX_FILTER_LENGTH - 1, CHARACTER) + "'"
    query = {"dataset": network.dataset, "where": where, "search": CHARACTER * MAX_SEARCH_LENGTH}
    response = network.call_api("GET", f"/v1/releases?{urlencode(query)}")
    assert "sex" in response.json()["detail"]
