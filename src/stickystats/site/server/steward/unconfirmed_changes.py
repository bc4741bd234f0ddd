"""Copies of the events that a steward's command could not get the coordinator to log.

They are files in the site's directory on the steward's machine, outside every data directory. After
a rollback, their positions stop the site as the coordinator's does, and `site restore` merges
their views.
"""

import logging
from pathlib import Path

import msgspec

from stickystats.filesystem.presence import list_matches
from stickystats.protocol.messages import DECODE_ERRORS, SiteEvent, encode
from stickystats.runtime.files import write_private_file

FILE_SUFFIX = ".unconfirmed-v1"

logger = logging.getLogger(__name__)


def get_event_path(site_directory: Path, event: SiteEvent) -> Path:
    return site_directory / f"{event.position.chain_hash[:8].hex()}{FILE_SUFFIX}"


def write_unconfirmed_event(site_directory: Path, event: SiteEvent) -> None:
    write_private_file(get_event_path(site_directory, event), encode(event))


def read_unconfirmed_events(site_directory: Path) -> list[SiteEvent]:
    """Return the events, oldest first."""
    try:
        paths = list_matches(site_directory, f"[!.]*{FILE_SUFFIX}")
    except PermissionError as error:  # A replica needs only search permission for its other files.
        logger.warning("cannot list %s for unconfirmed changes: %s", site_directory, error)
        return []
    events = []
    for path in paths:
        try:
            events.append(msgspec.msgpack.decode(path.read_bytes(), type=SiteEvent))
        except FileNotFoundError:
            continue  # A concurrent command has had it confirmed.
        except (OSError, *DECODE_ERRORS) as error:
            logger.warning("cannot read %s, so repeat its change after a rollback: %s", path, error)
    return sorted(events, key=lambda event: event.position.sequence)
