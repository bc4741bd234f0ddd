"""Stops a release on real processes after its decision, before one site has committed it."""

from tests.support.network import wait_until


def stall_decided_release(network, site, send_request):
    """Return the response of `send_request`. `site` stays paused; the others have committed."""
    other_sites = [name for name in network.sites if name != site]
    network.pause_node(*network.get_names(other_sites[0]))
    response = send_request()
    assert response.status == 202, response.body
    release_id = response.json()["id"]
    wait_until(lambda: network.get_budget(site)["reserved"] != "0")
    wait_until(lambda: site not in network.get_release(release_id, 0).json()["waiting_for"])
    network.pause_node(*network.get_names(site))
    network.resume_node(*network.get_names(other_sites[0]))
    wait_until(lambda: all(network.get_budget(name)["charged"] != "0" for name in other_sites))
    return response
