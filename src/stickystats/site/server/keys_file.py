"""Reads a site's keys file, and notices if it is damaged while the replica runs."""

import errno

from stickystats.protocol.keys import SiteKeys, decode_site_keys, list_key_generations
from stickystats.runtime.config import ConfigError, NodeConfig

_RESOURCE_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # They say nothing about the file.


def load_keys(config: NodeConfig) -> SiteKeys:
    if config.keys_file is None:
        raise ConfigError(f"the configuration of site replica {config.name} has no keys_file")
    try:
        return decode_site_keys(config.keys_file.read_bytes())
    except (ValueError, OSError) as error:
        if isinstance(error, OSError) and error.errno in _RESOURCE_ERRORS:
            raise ConfigError(
                f"cannot read keys_file {config.keys_file}: {error.strerror}"
            ) from error
        raise ConfigError(
            f"invalid keys_file {config.keys_file}: {error}; copy it from another replica's "
            "machine or from a backup"
        ) from error


def check_keys_file(config: NodeConfig, keys_in_use: SiteKeys) -> None:
    """Raise `ConfigError` unless the keys file still has every one of `keys_in_use`."""

    def list_secrets(keys: SiteKeys) -> set[tuple[bytes, bytes, bytes]]:
        return {
            (it.noise_key, it.signing_key, it.exchange_key) for it in list_key_generations(keys)
        }

    if not list_secrets(keys_in_use) <= list_secrets(load_keys(config)):
        raise ConfigError(
            f"keys_file {config.keys_file} no longer has the keys that {config.name} uses; copy it "
            "from another replica's machine or from a backup"
        )
