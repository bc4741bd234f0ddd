"""Has a coordinator that was rolled back recover what this site still holds."""

import secrets
import time

from stickystats.protocol.recovery import POLL_INTERVAL_S
from stickystats.site.server.history_server import ReadHistory
from stickystats.steward.client import StewardClient


def recover_coordinator_history(client: StewardClient) -> tuple[str, ...]:
    """Return what could not be recovered, as the coordinator describes it."""
    request = ReadHistory("recovery", secrets.randbits(62))
    while not (page := client.call_leader(request)).is_last:
        time.sleep(POLL_INTERVAL_S)
    return page.problems
