"""Assigns hosts and ports to new replicas."""

import itertools
import re
from collections.abc import Iterator, Sequence

from stickystats.cluster.provisioning.groups import CoordinatorAddresses, get_replica_names
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.runtime.config import COORDINATOR_GROUP, format_address, parse_address

LOOPBACK_HOST = "127.0.0.1"
MAX_REPLICAS = 9
PORTS_PER_COORDINATOR = len(CoordinatorAddresses._fields)


def check_replica_count(label: str, count: int) -> None:
    if not 1 <= count <= MAX_REPLICAS:
        raise ValueError(f"the {label} count must be 1 to {MAX_REPLICAS}, got {count}")


class Placement:
    """Hands out `hosts` in rotation, and ports from `base_port` or else free ones."""

    def __init__(self, hosts: Sequence[str] | None, base_port: int | None, port_count: int) -> None:
        for host in hosts or ():
            if not re.fullmatch(r"[A-Za-z0-9_.-]+|[0-9A-Fa-f.]*(:[0-9A-Fa-f.]*){2,}", host):
                raise ValueError(
                    f"a host must be a name or an IP address with no port, got {host!r}"
                )
        if base_port is not None and not 1 <= base_port <= 65536 - port_count:
            raise ValueError(
                f"the cluster needs {port_count} ports, so the base port must be 1 to "
                f"{65536 - port_count}, got {base_port}"
            )
        self.has_hosts = bool(hosts)
        self._public_addresses: dict[str, Iterator[str]] = {}
        self._hosts = itertools.cycle(hosts or [LOOPBACK_HOST])
        self._ports = iter(
            allocate_ports(port_count)
            if base_port is None
            else range(base_port, base_port + port_count)
        )

    def set_public_addresses(self, replica_count: int, **addresses: Sequence[str]) -> None:
        """Give the coordinator replicas these `site` and `api` addresses, unless they are empty."""
        for name, values in addresses.items():
            if values and not (self.has_hosts and len(values) == replica_count):
                raise ValueError(
                    f"--{name}-addresses needs --hosts, and one HOST:PORT for each of the "
                    f"{replica_count} replicas"
                )
        parsed = [parse_address(value) for values in addresses.values() for value in values]
        if len(set(parsed)) < len(parsed):
            raise ValueError("the site and API addresses must all differ in host or port")
        self._public_addresses = {
            name: iter(values) for name, values in addresses.items() if values
        }

    def place_coordinators(self, count: int) -> dict[str, CoordinatorAddresses]:
        """The API ports come first, then each replica's group port and site port."""
        api_ports = list(itertools.islice(self._ports, count))
        replicas = {}
        for name, port in zip(get_replica_names(COORDINATOR_GROUP, count), api_ports, strict=True):
            host, ports = next(self._hosts), (next(self._ports), next(self._ports), port)
            addresses = CoordinatorAddresses(*(format_address(host, item) for item in ports))
            public = {field: next(values) for field, values in self._public_addresses.items()}
            replicas[name] = addresses._replace(**public)
        return replicas

    def place_site(self, site: str, replica_count: int) -> dict[str, str]:
        return {
            name: format_address(next(self._hosts), next(self._ports))
            for name in get_replica_names(site, replica_count)
        }
