"""Swarm testing: each seed draws its own topology, limits, workload and subset of the faults."""

from dataclasses import dataclass, replace
from random import Random

from stickystats.consensus.settings import Settings

FAULT_NAMES = (
    "degrade_network",
    "partition_group",
    "partition_one_way",
    "isolate_group",
    "pause_process",
    "skew_clock",
    "crash_process",
    "crash_at_write",
    "crash_at_send",
    "fill_disk",
    "slow_disk",
    "slow_machine",
    "cut_power",
    "cut_group_power",
    "cut_power_at_write",
    "damage_disk",
    "transfer_leadership",
    "revive_stale_leader",
    "roll_back_elected_leader",
)
ROLLBACK_TARGETS = ("site", "site", "coordinator")
ROLLBACK_SEQUENCES = (
    ("coordinator",),
    ("coordinator", "site"),
    ("coordinator", "site"),
    ("coordinator", "coordinator"),
    ("site", "site"),
)
STEWARD_ACTION_NAMES = (
    "rotate_snapshot",
    "retire_snapshot",
    "rebind_snapshot",
    "toggle_drift",
    "change_budget",
    "change_policy",
)


@dataclass(frozen=True)
class Profile:
    coordinator_replica_count: int
    site_replica_counts: tuple  # One per member of the first roster.
    settings: Settings
    duration_ms: float
    fault_names: tuple  # Drawn uniformly, so a repeated name has more weight.
    fault_interval_ms: float
    delay_ms: float  # The usual upper bound of a message's delay.
    batch_ms: float  # Inputs that arrive this soon after a batch form the next batch.
    scan_ms: float
    failure_rate: float  # Of site calls, draw jobs and document assemblies.
    unit: str
    budget_count: int  # Budgets and quotas are multiples of the cost of one count.
    quota_count: int | None
    query_count: int  # Fewer queries give more shared draws and equal requests.
    request_count: int
    burst_size: int
    steward_action_names: tuple
    steward_interval_ms: float
    forbids_smoker: bool  # One site refuses every histogram from the start.
    hides_sources: bool  # Only one replica per site can see the source files.
    roster_changes: tuple  # Each is "add", "drop", "replace" or "return".
    rollback_targets: tuple  # Each is "site" (a random one) or "coordinator".
    overrides_quorum: bool  # The rollback spares a minority, which returns after an override.
    has_second_dataset: bool
    extends_schema: bool
    conflict_rate: float  # The probability that a yes vote is answered by a commit and an abort.
    pooled_rate: float = 0  # The share of requests with pooled output, which needs `unit` rho.
    isolates_site_at_reboot: bool = False  # Of the coordinator, so that requests wait for it.
    forgery_rate: float = 0  # The probability that the first site also sends a forged report.
    rolls_back_at_commit: bool = False  # Each rollback waits for a commit to be in progress.
    upgrades_replicas: bool = False
    has_events: bool = False
    cancellation_rate: float = 0
    has_sessions: bool = False
    has_full_disks: bool = False
    has_library: bool = False  # Analysts save cohorts, and the operator sets the default margin.
    repair_interval_ms: float = 0  # If set, each steward requests repairs at random times.
    key_rate: float = 0.25  # The share of requests with an idempotency key.
    key_count: int = 20  # Per analyst.
    has_separate_exports: bool = False  # One to three replicas per site have a copy of their own.
    max_dropped_sites: int = 0  # The standing approval of each member of the first roster.


def _draw_weighted_names(random, names):
    probability = random.choice([0.15, 0.4, 0.8])
    return tuple(
        name
        for name in names
        if random.random() < probability
        for _ in range(random.choice([1, 1, 4]))
    )


def _draw_settings(random):
    scale = random.choice([1, 4, 4, 1000])
    return Settings(
        broadcasts_commit=random.random() < 0.5,
        max_append_bytes=1000 * scale,
        max_in_flight_bytes=4000 * scale,
        max_entries_per_flush=random.choice([2, 512]),
        segment_bytes=2000 * scale,
        checkpoint_interval_ms=random.choice([500, 2000, 10_000]),
        checkpoint_bytes=4000 * scale,
        max_overlay_bytes=6000 * scale,
        retained_log_bytes=random.choice([0, 500]) * scale,
        chunk_bytes=1000 * scale,
    )


def draw_profile(random, preset="swarm"):
    choice = random.choice
    replica_counts = (1, 1, 1, 3, 3, 3, 3, 5)
    roster_changes = [choice(["add", "drop", "drop", "replace"]) for _ in range(choice([1, 1, 2]))]
    roster_changes += choice([[], ["return"]])
    profile = Profile(
        coordinator_replica_count=choice((1, 3, 3, 3, 3, 3, 5)),
        site_replica_counts=tuple(
            choice(replica_counts) for _ in range(choice([1, 2, 2, 2, 3, 3]))
        ),
        settings=_draw_settings(random),
        duration_ms=choice([1000, 2500, 5000]),
        fault_names=(*_draw_weighted_names(random, FAULT_NAMES), "cut_power_at_write"),
        fault_interval_ms=choice([80, 250, 700]),
        delay_ms=choice([1, 1, 10, 30]),
        batch_ms=choice([0, 0.5, 4]),
        scan_ms=choice([1, 30, 250]),
        failure_rate=choice([0, 0, 0.02, 0.15]),
        unit=choice(["epsilon", "rho"]),
        budget_count=choice([3, 6, 12, 100]),
        quota_count=choice([None, None, 2, 5]),
        query_count=choice([3, 8, 36]),
        request_count=choice([6, 12, 20]),
        burst_size=choice([1, 3, 6]),
        steward_action_names=_draw_weighted_names(random, STEWARD_ACTION_NAMES),
        steward_interval_ms=choice([200, 800]),
        forbids_smoker=random.random() < 0.3,
        hides_sources=random.random() < 0.3,
        roster_changes=tuple(roster_changes) if random.random() < 0.25 else (),
        rollback_targets=(choice(ROLLBACK_TARGETS),) if random.random() < 0.25 else (),
        overrides_quorum=random.random() < 0.4,
        has_second_dataset=random.random() < 0.15,
        extends_schema=random.random() < 0.15,
        conflict_rate=0.3 if random.random() < 0.07 else 0,
    )
    # Selected by values that are drawn anyway, so that every other seed keeps its random sequence.
    if preset == "swarm" and profile.unit == "rho" and profile.steward_interval_ms == 800:
        profile = replace(profile, **_POOLED)
    if preset == "swarm" and profile.burst_size > 1:
        profile = replace(profile, isolates_site_at_reboot=True)
    if preset == "swarm" and profile.rollback_targets:
        profile = replace(
            profile,
            rollback_targets=choice([profile.rollback_targets, choice(ROLLBACK_SEQUENCES)]),
            roster_changes=choice([profile.roster_changes, tuple(roster_changes)]),
        )
    if preset == "swarm" or preset in DOUBLE_ROLLBACK_PRESETS:
        profile = replace(profile, forgery_rate=choice([0, 0, 0, 0.5]))
    return replace(profile, **PRESETS[preset])


_BASELINE = {
    "steward_action_names": (),
    "roster_changes": (),
    "rollback_targets": (),
    "has_second_dataset": False,
    "extends_schema": False,
    "conflict_rate": 0,
}
_CONSENSUS = _BASELINE | {
    "coordinator_replica_count": 3,
    "site_replica_counts": (3,),
    "duration_ms": 5000,
    "fault_interval_ms": 400,
    "request_count": 6,
}
_PROTOCOL = _BASELINE | {
    "coordinator_replica_count": 1,
    "site_replica_counts": (1, 1, 1),
    "fault_names": ("degrade_network", "pause_process"),
    "duration_ms": 1500,
    "delay_ms": 30,
    "request_count": 20,
    "burst_size": 6,
    "budget_count": 100,
    "quota_count": None,
}
_WAN = _PROTOCOL | {
    "coordinator_replica_count": 3,
    "site_replica_counts": (3, 3, 3),
    "settings": Settings(broadcasts_commit=True),
    "delay_ms": 0.1,
    "batch_ms": 0,
    "scan_ms": 1,
    "failure_rate": 0,
    "forbids_smoker": False,
    "hides_sources": False,
}
_POOLED = {"unit": "rho", "pooled_rate": 0.6}

# A preset overrides part of the drawn profile, to make one class of bugs frequent.
PRESETS = {
    "swarm": {},
    "cancellations": {"cancellation_rate": 0.4},
    "sessions": {"has_sessions": True},
    "restored_sessions": {"has_sessions": True, "rollback_targets": ("coordinator",)},
    "upgrades": {"upgrades_replicas": True},
    "disks": _CONSENSUS | {"fault_names": ("damage_disk", "partition_group", "crash_process")},
    "stale_leader": _CONSENSUS | {"fault_names": ("revive_stale_leader",)},
    "elections": _CONSENSUS | {"fault_names": ("roll_back_elected_leader",), "delay_ms": 1},
    "syncs": _CONSENSUS | {"fault_names": ("slow_disk", "crash_process", "crash_at_write")},
    "protocol": _PROTOCOL,
    "pooled": _POOLED,
    "pooled_policies": _PROTOCOL
    | _POOLED
    | {
        "steward_action_names": ("rotate_snapshot",),
        "steward_interval_ms": 200,
        "request_count": 60,
    },
    "pooled_rosters": _PROTOCOL
    | _POOLED
    | {"roster_changes": ("replace", "drop", "return"), "request_count": 40, "query_count": 36},
    "wan": _WAN,
    "unreplicated_wan": _WAN | {"site_replica_counts": (1, 1, 1)},
    "pooled_drops": _PROTOCOL
    | _POOLED
    | {"roster_changes": ("drop",), "request_count": 40, "query_count": 36, "budget_count": 40},
    "competition": _PROTOCOL
    | {"budget_count": 3, "forbids_smoker": True, "query_count": 8, "failure_rate": 0.15},
    "quotas": _PROTOCOL
    | {
        "quota_count": 2,
        "forbids_smoker": True,
        "query_count": 5,
        "request_count": 60,
        "burst_size": 30,
    },
    "budgets": _PROTOCOL | {"steward_action_names": ("change_budget",), "steward_interval_ms": 50},
    "drift": _PROTOCOL | {"steward_action_names": ("toggle_drift",), "steward_interval_ms": 200},
    "hidden_drift": _PROTOCOL
    | {
        "steward_action_names": ("toggle_drift",),
        "steward_interval_ms": 200,
        "site_replica_counts": (3, 3),
        "hides_sources": True,
        "fault_names": ("transfer_leadership",),
        "delay_ms": 1,
    },
    "source_outages": _PROTOCOL
    | {
        "site_replica_counts": (3, 3),
        "has_separate_exports": True,
        "steward_action_names": ("edit_export",),
        "steward_interval_ms": 1000,
        "fault_names": ("crash_process", "pause_process", "partition_group", "slow_machine"),
        "fault_interval_ms": 400,
        "duration_ms": 8000,
        "request_count": 60,
        "query_count": 36,
        "burst_size": 1,
    },
    "stores": _CONSENSUS
    | {"fault_names": ("damage_disk", "crash_process"), "fault_interval_ms": 100},
    "conflicts": _PROTOCOL | {"conflict_rate": 0.5},
    "restores": {"rollback_targets": ("site",)},
    "membership": {"roster_changes": ("replace", "drop", "return"), "rollback_targets": ("site",)},
    "coordinator_restores": {"rollback_targets": ("coordinator",)},
    "datasets": {"has_second_dataset": True, "extends_schema": True},
    "schemas": _PROTOCOL
    | {"extends_schema": True, "query_count": 3, "request_count": 40, "steward_interval_ms": 800},
    "reboots": _PROTOCOL
    | {
        "fault_names": ("cut_group_power",),
        "fault_interval_ms": 400,
        "duration_ms": 3000,
        "isolates_site_at_reboot": True,
    },
    "rollback": _PROTOCOL | {"rollback_targets": ("site",)},
    "restores_with_crashes": _PROTOCOL
    | {
        "rollback_targets": ("site",),
        "fault_names": ("crash_process",),
        "fault_interval_ms": 250,
        "duration_ms": 3000,
        "forbids_smoker": True,
    },
    "restores_with_drops": _PROTOCOL
    | {
        "rollback_targets": ("site",),
        "site_replica_counts": (1, 1),
        "roster_changes": ("drop",),
        "fault_names": ("crash_process",),
        "fault_interval_ms": 250,
        "request_count": 40,
        "query_count": 36,
    },
    "coordinator_rollback": _PROTOCOL
    | {
        "rollback_targets": ("coordinator",),
        "fault_names": ("skew_clock",),
        "fault_interval_ms": 30,
        "query_count": 36,
    },
    "coordinator_overrides": _PROTOCOL
    | {
        "rollback_targets": ("coordinator",),
        "overrides_quorum": True,
        "query_count": 36,
        "request_count": 60,
        "burst_size": 1,
    },
    "forgeries": _PROTOCOL
    | {"rollback_targets": ("coordinator",), "query_count": 36, "forgery_rate": 1, "scan_ms": 250},
    "lost_quotas": _PROTOCOL
    | {"rollback_targets": ("coordinator",), "query_count": 36, "quota_count": 4},
    "incarnations": _PROTOCOL
    | {
        "rollback_targets": ("coordinator",),
        "fault_names": ("transfer_leadership",),
        "fault_interval_ms": 200,
        "duration_ms": 3000,
        "site_replica_counts": (3,),
        "coordinator_replica_count": 3,
        "query_count": 36,
    },
    "drops": _PROTOCOL
    | {"roster_changes": ("drop", "drop"), "request_count": 40, "query_count": 36, "scan_ms": 1},
    "replacements": _PROTOCOL | {"roster_changes": ("replace", "return"), "quota_count": 5},
    "rosters": _PROTOCOL
    | {
        "roster_changes": ("drop",),
        "steward_action_names": ("change_policy", "toggle_drift"),
        "steward_interval_ms": 200,
    },
    "duplicates": _PROTOCOL
    | {
        "coordinator_replica_count": 3,
        "fault_names": ("degrade_network",),
        "steward_action_names": ("rotate_snapshot",),
        "steward_interval_ms": 200,
        "query_count": 36,
    },
}
PRESETS["events"] = {"has_events": True}
PRESETS["event_schemas"] = PRESETS["schemas"] | PRESETS["events"] | _POOLED | {"pooled_rate": 0.2}
_OUTAGES = {
    "max_dropped_sites": 1,
    "site_replica_counts": (1, 1, 3),
    "roster_changes": ("drop", "return", "drop", "drop", "return"),
    "duration_ms": 5000,
}
PRESETS["outages"] = _OUTAGES | {"rollback_targets": ()}
PRESETS["pooled_outages"] = _PROTOCOL | _POOLED | _OUTAGES | {"query_count": 3, "request_count": 40}
PRESETS["outages_with_rollback"] = PRESETS["pooled_outages"] | {
    "rollback_targets": ("coordinator",)
}
PRESETS["outages_with_restore"] = PRESETS["pooled_outages"] | {"rollback_targets": ("site",)}
PRESETS["lost_votes"] = PRESETS["restores_with_crashes"] | {
    "fault_names": ("interrupt_commit",),
    "fault_interval_ms": 800,
    "rolls_back_at_commit": True,
    "query_count": 36,
    "request_count": 60,
    "scan_ms": 1,
    "steward_action_names": ("rotate_snapshot",),
    "steward_interval_ms": 200,
    "forbids_smoker": False,
}
PRESETS["reboots_with_drops"] = PRESETS["pooled_drops"] | {
    "fault_names": ("cut_group_power", "degrade_network"),
    "fault_interval_ms": 200,
}
PRESETS["reboots_with_drops_and_rollback"] = PRESETS["reboots_with_drops"] | {
    "rollback_targets": ("coordinator",),
    "duration_ms": 3000,
}
PRESETS["rotations_with_drops"] = PRESETS["drops"] | {
    "steward_action_names": ("rotate_snapshot",),
    "steward_interval_ms": 200,
}
PRESETS["keys"] = _PROTOCOL | {
    "key_rate": 0.9,
    "key_count": 6,
    "query_count": 2,
    "request_count": 40,
    "steward_action_names": ("rotate_snapshot", "toggle_drift", "change_policy"),
    "steward_interval_ms": 400,
}
PRESETS["keys_with_rollback"] = PRESETS["keys"] | {
    "rollback_targets": ("coordinator",),
    "roster_changes": ("drop",),
}
PRESETS["cancellations_with_rollback"] = PRESETS["coordinator_rollback"] | PRESETS["cancellations"]
PRESETS["full_disks"] = {"has_full_disks": True, "cancellation_rate": 0.2, "duration_ms": 8000}
PRESETS["library"] = {"has_library": True}
_ROLLBACK_PAIRS = {
    "coordinator_and_site": ("coordinator", "site"),
    "two_sites": ("site", "site"),
    "coordinator_twice": ("coordinator", "coordinator"),
}
_ROLLBACK_WORKLOADS = {
    "": {},
    "_drops": {"roster_changes": ("replace", "drop", "return"), "site_replica_counts": (1, 1, 3)},
    "_pooled_drops": PRESETS["pooled_drops"] | {"duration_ms": 3000},
}
DOUBLE_ROLLBACK_PRESETS = {
    name + suffix: workload | {"rollback_targets": targets}
    for name, targets in _ROLLBACK_PAIRS.items()
    for suffix, workload in _ROLLBACK_WORKLOADS.items()
}
PRESETS |= DOUBLE_ROLLBACK_PRESETS
_REPAIRS = _PROTOCOL | {
    "site_replica_counts": (1, 1),
    "fault_names": ("cut_group_power", "degrade_network"),
    "fault_interval_ms": 700,
    "duration_ms": 3000,
    "repair_interval_ms": 100,
}
PRESETS["repairs_with_restore"] = _REPAIRS | {"rollback_targets": ("site", "site")}
PRESETS["repairs_with_both_rollbacks"] = _REPAIRS | {"rollback_targets": ("coordinator", "site")}
PRESETS["repairs_with_drops"] = (
    _REPAIRS
    | _POOLED
    | {
        "rollback_targets": ("site",),
        "roster_changes": ("drop", "return"),
    }
)
_PARTIAL_COMMITS = _PROTOCOL | {
    "fault_names": ("interrupt_commit", "interrupt_commit", "isolate_group", "crash_process"),
    "fault_interval_ms": 300,
    "duration_ms": 4000,
    "query_count": 36,
    "request_count": 40,
    "budget_count": 30,
    "quota_count": 12,
    "rolls_back_at_commit": True,
}
_STEWARD_ACTIONS = {"steward_action_names": STEWARD_ACTION_NAMES, "steward_interval_ms": 400}
PARTIAL_COMMIT_PRESETS = {
    f"partial_commits_{name}{suffix}": _PARTIAL_COMMITS | workload | {"rollback_targets": targets}
    for name, targets in (
        {"site": ("site",), "coordinator": ("coordinator",)} | _ROLLBACK_PAIRS
    ).items()
    for suffix, workload in {
        "": {},
        "_drops": _POOLED | {"pooled_rate": 0.3, "roster_changes": ("drop", "drop", "return")},
        "_stewards": _STEWARD_ACTIONS | {"cancellation_rate": 0.2},
    }.items()
}
PRESETS |= PARTIAL_COMMIT_PRESETS


# Swarm seeds rarely combine two rollbacks, or one with a drop, so those presets have most weight.
# The unit is seeds per 1,000.
MIX_WEIGHTS = {
    name: 10 if overrides.get("rollback_targets") else 2 for name, overrides in PRESETS.items()
}
MIX_WEIGHTS |= {
    name: 30
    for name in PRESETS
    if name in DOUBLE_ROLLBACK_PRESETS or name.startswith(("outages_with", "reboots_with_drops"))
}
MIX_WEIGHTS["swarm"] += 1000 - sum(MIX_WEIGHTS.values())


def select_mix_preset(seed):
    """Draw by `MIX_WEIGHTS`, independently of the profile and the limits that `seed` selects."""
    return Random(f"mix {seed}").choices(list(MIX_WEIGHTS), list(MIX_WEIGHTS.values()))[0]
