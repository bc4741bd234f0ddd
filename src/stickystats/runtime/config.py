"""Configuration files of a replica (`node.toml`) and of a group's commands (`group.toml`).

Relative paths are resolved against the file's directory, so a group's directory can be moved.
"""

import base64
import ipaddress
import os
import tomllib
from pathlib import Path
from typing import Annotated, Literal, TypeVar
from urllib.parse import unquote, urlsplit

import msgspec

CONFIG_FORMAT = 1
COORDINATOR_GROUP = "coordinator"
NODE_CONFIG_NAME = "node.toml"
GROUP_CONFIG_NAME = "group.toml"
# An API response header: `NAME=URL` of each moved coordinator replica, as in a query string.
MOVED_REPLICAS_HEADER = "Moved-Replicas"
# Of the response to a release request: per statistic, the index in `by` of each of its `axes`.
AXIS_INDEXES_HEADER = "Axis-Indexes"
CODE_WARNINGS_HEADER = "Code-Warnings"  # Likewise: codes that may match nobody.
STAGING_NAME = ".incomplete"
MOVED_LIST_NAME = "moved"  # While STAGING_NAME has it, the entries that it lists are incomplete.

Role = Literal["site", "coordinator"]
ConfigT = TypeVar("ConfigT", bound=msgspec.Struct)

_ROLE_FIELDS = {
    "site": ("coordinator_authority_file", "keys_file"),
    "coordinator": ("site_address", "api_address"),
}


class ConfigError(ValueError):
    """A configuration file is missing or invalid."""


class NodeConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Everything that one replica process needs. Addresses are "host:port"."""

    name: str
    group: str
    role: Role
    peers: dict[str, str]  # The group port of every replica of `group`, this one included.
    data_directory: Path
    witness_path: Path
    certificate_file: Path
    key_file: Path
    authority_file: Path
    genesis_file: Path
    listen_host: str | None = None  # The interface to bind, if it is not the advertised host.
    listen_addresses: dict[str, str] = {}  # By advertised address: what to bind in its place.
    log_level: Literal["debug", "info", "warning", "error"] = "info"

    # Sites only.
    coordinators: dict[str, str] = {}
    coordinator_authority_file: Path | None = None
    keys_file: Path | None = None
    fault_rate: float = 0.0
    store_memory_mib: Annotated[int, msgspec.Meta(gt=0)] | None = None
    event_threads: Annotated[int, msgspec.Meta(gt=0)] | None = None
    proxy: str | None = None  # "http://[user:password@]host:port" of an HTTP CONNECT proxy.

    # Coordinators only. The API uses TLS if and only if `api_certificate_file` is set.
    site_address: str | None = None
    api_address: str | None = None
    api_certificate_file: Path | None = None
    api_key_file: Path | None = None
    has_moved: bool | None = (
        None  # Set by `cluster replace`: sites and clients learn its addresses.
    )

    def __post_init__(self) -> None:
        if self.name not in self.peers:
            raise ValueError(f"peers {sorted(self.peers)} does not contain name {self.name!r}")
        if (self.role == "coordinator") != (self.group == COORDINATOR_GROUP):
            raise ValueError(f"group {self.group!r} is not valid for role {self.role!r}")
        if not 0 <= self.fault_rate <= 1:
            raise ValueError(f"fault_rate must be in [0, 1], got {self.fault_rate}")
        if missing := [name for name in _ROLE_FIELDS[self.role] if getattr(self, name) is None]:
            raise ValueError(f"role {self.role!r} requires {', '.join(missing)}")
        listen_addresses = filter(
            None, (self.site_address, self.api_address, *self.listen_addresses.values())
        )
        for address in (*self.peers.values(), *self.coordinators.values(), *listen_addresses):
            parse_address(address)
        check_proxy(self.proxy)

    def list_credential_files(self) -> list[Path]:
        """Return the files that the replica needs to start, other than its `node.toml`."""
        values = (getattr(self, name) for name in self.__struct_fields__ if name.endswith("_file"))
        return list(dict.fromkeys(filter(None, values)))

    def format_api_origin(self) -> str:
        """Return the origin as a browser writes it: in lower case, without a default port."""
        scheme, default_port = ("https", 443) if self.api_certificate_file else ("http", 80)
        return f"{scheme}://{self.api_address}".lower().removesuffix(f":{default_port}")

    def get_bind_address(self, address: str) -> tuple[str, int]:
        """Return the (host, port) to listen on for the advertised `address`."""
        if address in self.listen_addresses:
            return parse_address(self.listen_addresses[address])
        host, port = parse_address(address)
        return self.listen_host or host, port


class GroupConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What a steward's or operator's command needs to call the replicas of one group."""

    group: str
    role: Role
    peers: dict[str, str]
    certificate_file: Path  # The group's "admin" certificate.
    key_file: Path
    authority_file: Path


def parse_address(address: str) -> tuple[str, int]:
    """Split "host:port" or "[ipv6]:port"."""
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise ValueError(f"address must be HOST:PORT with a port in 1..65535, got {address!r}")
    try:
        host.encode("idna")  # As `getaddrinfo` and `ssl` do; their error is not an `OSError`.
    except UnicodeError:
        raise ValueError(f"address {address!r} has an invalid host name") from None
    return host.strip("[]"), int(port)


def check_proxy(proxy: str | None) -> None:
    """No error quotes `proxy`: urllib's own would, and the value may hold a password."""
    if proxy is None:
        return
    try:
        url = urlsplit(proxy)
        is_valid = url.scheme == "http" and bool(url.hostname) and url.port != 0
        # An unencoded / ? or # in the password would make the user name the host.
        is_valid = is_valid and "@" not in url.path + url.query + url.fragment
    except ValueError:
        is_valid = False
    if not is_valid:
        raise ValueError(
            "proxy must be http://[USER:PASSWORD@]HOST[:PORT], with PASSWORD percent-encoded"
        )


def get_environment_proxy(netloc: str) -> str | None:
    """Return the URL in HTTPS_PROXY, unless NO_PROXY matches `netloc`."""
    from urllib.request import getproxies, proxy_bypass

    hosts = (netloc, urlsplit(f"//{netloc}").hostname or "")  # The latter has no brackets.
    if not (proxy := getproxies().get("https")) or any(map(proxy_bypass, hosts)):
        return None
    return proxy if "://" in proxy else f"http://{proxy}"


def get_proxy_headers(proxy: str) -> dict[str, str]:
    """Return the headers that log in to `proxy`, a URL that has passed `check_proxy`."""
    if not (url := urlsplit(proxy)).username:
        return {}
    credentials = f"{unquote(url.username)}:{unquote(url.password or '')}".encode()
    return {"Proxy-Authorization": f"Basic {base64.b64encode(credentials).decode()}"}


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def load_node_config(path: Path | str) -> NodeConfig:
    return _load_config(Path(path), NodeConfig)


def load_group_config(directory: Path | str) -> GroupConfig:
    """Load `group.toml` from a site's or the coordinator's `directory`."""
    path = Path(directory) / GROUP_CONFIG_NAME
    if not path.exists():
        candidates = [*path.parent.glob(f"*/{path.name}"), *path.parent.glob(f"../{path.name}")]
        examples = ", ".join(os.path.normpath(other.parent) for other in sorted(candidates)[:3])
        raise ConfigError(
            f"{directory} is not a site's or the coordinator's directory: {path} does not exist"
            + (f"; did you mean {examples}?" if examples else "")
        )
    return _load_config(path, GroupConfig)


def write_config(config_path: Path, config: NodeConfig | GroupConfig) -> Path:
    """Write `config` as TOML, and return `config_path`. Paths in its group become relative."""
    import tomli_w

    from stickystats.runtime.files import write_private_file

    directory = config_path.parent
    group_directory = directory if isinstance(config, GroupConfig) else directory.parent

    def encode_path(path: Path) -> str:
        is_inside = path.is_relative_to(group_directory)
        return os.path.relpath(path, directory) if is_inside else str(path)

    fields = msgspec.to_builtins(config, enc_hook=encode_path)
    present = {name: value for name, value in fields.items() if value not in (None, {})}
    content = tomli_w.dumps({"format": CONFIG_FORMAT, **present})
    return write_private_file(config_path, content.encode())


def _check_complete(path: Path) -> None:
    """Refuse a file that the repeat of an interrupted `stage_directory` would delete."""
    for directory in path.parents[:3]:  # Up to the cluster's directory.
        try:
            names = (directory / STAGING_NAME / MOVED_LIST_NAME).read_text().splitlines()
        except (FileNotFoundError, NotADirectoryError, PermissionError):
            continue  # Another user's command has staged only files that this one cannot read.
        if path.relative_to(directory).parts[0] in names:
            raise ValueError(f"the command that created {directory} was interrupted; repeat it")


def _load_config(path: Path, config_type: type[ConfigT]) -> ConfigT:
    directory = path.resolve().parent

    def decode_path(_: type, value: str) -> Path:
        return Path(os.path.normpath(directory / value))

    try:
        _check_complete(path.resolve())
        fields = tomllib.loads(path.read_text(encoding="utf-8"))
        config_format = fields.pop("format", None)
        if config_format != CONFIG_FORMAT:
            raise ValueError(f"format is {config_format!r}; this version reads {CONFIG_FORMAT}")
        return msgspec.convert(fields, config_type, dec_hook=decode_path)
    except OSError as error:
        raise ConfigError(f"cannot read configuration file {path}: {error.strerror}") from error
    except (ValueError, msgspec.ValidationError) as error:
        raise ConfigError(f"invalid configuration file {path}: {error}") from error
