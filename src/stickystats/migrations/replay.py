"""Applies a log that an earlier version began, and then hands the state to the application.

Replicas stop at different indexes, and replay from different checkpoints. So the frozen rules apply
every entry up to `Migrate`, which a leader proposes once its group has logged protocol version 9.
Until then the application has the empty state, and never leads. The only entry of this version that
can precede `Migrate` is a leader's `RecordColdStart`, which must therefore keep its layout.

A new group logs protocol version 9 before its genesis, and never imports the frozen rules.
"""

import logging
from typing import Any, Literal, Protocol

import msgspec

from stickystats.consensus.interface import Group
from stickystats.migrations.entry import MIGRATE_PREFIX, Migrate, decode_migrate, encode_migrate
from stickystats.protocol.state_format import encode_state

logger = logging.getLogger(__name__)

LAST_FROZEN_STATE_FORMAT = 4
FIRST_ACTIVE_PROTOCOL_VERSION = 9
_COLD_START_TAGS = {"coordinator": 50, "site": 52}


class FrozenRules(Protocol):
    @property
    def is_initialized(self) -> bool: ...

    def serialize(self) -> bytes: ...

    def apply(self, command: bytes) -> None: ...

    def create_migrate_entry(self) -> Migrate: ...

    def migrate(self, entry: Migrate) -> msgspec.Struct | None:
        """Return the active state, or `None` if that needs another entry."""


def is_frozen_state(encoded: bytes) -> bool:
    return encoded[0] <= LAST_FROZEN_STATE_FORMAT


class LogMigration:
    """The `Migration` of a `Coordinator` or a `Participant`."""

    def __init__(
        self, group: Group, application: Any, role: Literal["coordinator", "site"]
    ) -> None:
        self._group = group
        self._application = application
        self._role = role
        self._is_leader = False
        self.frozen_rules: FrozenRules | None = None

    @property
    def is_pending(self) -> bool:
        return self.frozen_rules is not None

    def restore(self, state: bytes | None) -> None:
        self.frozen_rules = None
        if state is not None and is_frozen_state(state):
            self._application.restore(None)
            rules = self._load_frozen_rules(state)
            # A replica that replays the log instead has no frozen rules before a genesis either.
            self.frozen_rules = rules if rules.is_initialized else None
        else:
            self._application.restore(state)

    def serialize(self) -> bytes:
        return (self.frozen_rules or self._application).serialize()

    def apply(self, command: bytes) -> None:
        if command.startswith(MIGRATE_PREFIX):
            if self.frozen_rules is not None:  # Otherwise a deposed leader has forwarded it.
                self._migrate(self.frozen_rules, decode_migrate(command))
        elif self.frozen_rules is not None:
            self.frozen_rules.apply(command)
        elif self._group.protocol_version >= FIRST_ACTIVE_PROTOCOL_VERSION:
            self._application.apply(command)
        elif not self._is_cold_start(command):  # Before a genesis, that changed nothing.
            self.frozen_rules = self._load_frozen_rules(None)
            self.frozen_rules.apply(command)

    def set_leadership(self, is_leader: bool) -> None:
        self._is_leader = is_leader
        if self.frozen_rules is None:
            self._application.set_leadership(is_leader)
        elif is_leader:
            self._group.propose(encode_migrate(self.frozen_rules.create_migrate_entry()))

    def _migrate(self, rules: FrozenRules, entry: Migrate) -> None:
        if (state := rules.migrate(entry)) is not None:
            self.restore(encode_state(state))
            logger.info("converted the state of an earlier version")
        if self._is_leader:
            self.set_leadership(True)

    def _is_cold_start(self, command: bytes) -> bool:
        """The first byte is the header of a short array, and the second is the entry's tag."""
        return command[1] == _COLD_START_TAGS[self._role]

    def _load_frozen_rules(self, state: bytes | None) -> FrozenRules:
        if self._role == "site":
            from stickystats.migrations.site_conversion import FrozenSite

            return FrozenSite(self._group, self._application, state)
        from stickystats.migrations.coordinator_conversion import FrozenCoordinator

        return FrozenCoordinator(self._group, self._application, state)
