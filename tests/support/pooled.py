"""The stewards' opt-in to pooled output, and checks of a pooled result against true values."""

import math

import numpy as np
from msgspec.structs import replace

from stickystats.protocol.roster import get_roster_id
from stickystats.query.statistics.pooled import PooledMechanism, read_mechanism, replace_mechanism
from stickystats.runtime.net.rpc import RpcError
from stickystats.site.server.methods import GetDataset
from stickystats.site.state.commands import UpdatePolicy
from stickystats.steward.client import StewardClient
from tests.support import oracle

ANY_MECHANISM = PooledMechanism("0" * 64, 1, 0)


def get_requested_definition(definition):
    """Return one definition for every network snapshot and every number of colluding sites."""
    return (
        replace_mechanism(definition, ANY_MECHANISM) if read_mechanism(definition) else definition
    )


def set_max_colluding(site_directory, dataset, max_colluding):
    update_roster_setting(site_directory, UpdatePolicy(dataset, pooled_max_colluding=max_colluding))


def update_roster_setting(site_directory, command):
    with StewardClient(site_directory) as client:
        try:
            number = client.submit_command(command)
        except RpcError as error:
            if "--confirm-roster" not in str(error):
                raise
            # The coordinator of these tests is honest, so the restored roster is genuine.
            rosters = client.call_leader(GetDataset(command.dataset)).rosters
            roster_id = get_roster_id(max(reversed(rosters), key=lambda roster: roster.version))
            number = client.submit_command(replace(command, confirmed_roster_id=roster_id))
        client.wait_for_coordinator(number, "the policy")


def get_totals(result):
    """Return the noisy integers of a pooled result, with one row per cell."""
    return np.array(result.get("sums") or [[cell["estimate"]] for cell in result["pooled"]])


def get_total_variance(columns, statistic, result):
    """Return the variance of a total, without the small correction for discrete noise."""
    definition, sensitivity = result["definition"], oracle.get_sensitivity(columns, statistic)
    site_count = definition["pooled"]["sites"]
    honest_count = site_count - definition["pooled"]["max_colluding"]
    return site_count * max(1, sensitivity**2 / (2 * float(definition["rho"]) * honest_count))


def check_pooled_result(columns, statistic, result, true_totals, label):
    """Return the noise. Raise AssertionError if it, or a count's margin, has the wrong size."""
    assert "sites" not in result, f"{label}: a pooled result has site values"
    variance = get_total_variance(columns, statistic, result)
    if "sums" not in result:
        for cell in result["pooled"]:
            for margin in (cell["high"] - cell["estimate"], cell["estimate"] - cell["low"]):
                assert math.isclose(margin, 1.96 * math.sqrt(variance), rel_tol=0.03, abs_tol=1), (
                    f"{label}: {cell} does not match variance {variance}"
                )
    # One discrete Gaussian with the total's variance has the same tail bound as the total.
    equivalent = statistic | {"rho": oracle.get_sensitivity(columns, statistic) ** 2 / 2 / variance}
    return oracle.check_values(columns, equivalent, get_totals(result), true_totals, label)
