"""Has the coordinator copy from this site what its log lacks."""

import secrets
import time

from stickystats.protocol.repair_messages import POLL_INTERVAL_S, RepairReport
from stickystats.site.server.steward.history_server import ReadHistory
from stickystats.steward.client import StewardClient


def repair_coordinator(client: StewardClient) -> RepairReport:
    request = ReadHistory("recovery", secrets.randbits(62))
    while not (page := client.call_leader(request)).is_last:
        time.sleep(POLL_INTERVAL_S)
    return RepairReport(page.problems, page.notices)
