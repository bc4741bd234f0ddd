"""Refuses a boot with a `node.toml` from before `cluster grow`.

With such a file, the first replica of a grown group would be a quorum by itself, beside the others.
"""

from contextlib import suppress

from stickystats.filesystem.presence import is_present
from stickystats.runtime.config import ConfigError, NodeConfig
from stickystats.runtime.files import write_private_file

GROUP_SIZE_NAME = "group-size.v1"


def check_group_size(config: NodeConfig) -> None:
    """Raise `ConfigError` if the data directory was used with more peers; else record the count."""
    path, saved_count, count = config.data_directory / GROUP_SIZE_NAME, 1, len(config.peers)
    with suppress(FileNotFoundError, ValueError):  # A damaged file is written again.
        saved_count = int(path.read_bytes())
    if count < saved_count:
        raise ConfigError(
            f"node.toml lists {count} peers, but {config.data_directory} was used with "
            f"{saved_count}; use the node.toml that `cluster grow` wrote"
        )
    if count > saved_count and is_present(config.data_directory):
        write_private_file(path, str(count).encode())
