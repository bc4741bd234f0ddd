"""Failures that consensus reports to its host."""


class UnsupportedFormat(Exception):
    """A file or a message has a format version that this release cannot read."""


class DamagedState(Exception):
    """The state seems corrupt. If the next boot finds that too, it recovers from the group."""


class DivergedState(DamagedState):
    """The operator has discarded the local state. No verification of its files can undo that."""


class RestartRequired(Exception):
    """The process should start again. Its files are not suspect."""


class UnrecoverableState(Exception):
    """The local state is damaged and the group has no other replica to copy it from."""


def describe_unsupported_version(group_version: int, max_version: int) -> str:
    return (
        f"the group uses protocol version {group_version}, but this release supports versions up "
        f"to {max_version}; upgrade stickystats"
    )


def describe_history_conflict(peer_names: list[str]) -> str:
    return (
        f"it has stopped, because its committed history differs from that of "
        f"{', '.join(peer_names)}. Either side can have the only copy of confirmed changes: select "
        'one by "Resolve two histories" in docs/runbook.md, and run `cluster resync` on the other'
    )


def check_format_version(subject: str, version: int, supported_version: int) -> None:
    if not 1 <= version <= supported_version:
        raise UnsupportedFormat(
            f"{subject} has format version {version}, but this release reads versions up to "
            f"{supported_version}; upgrade stickystats"
        )
