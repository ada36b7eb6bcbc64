"""The seeded schedule of process, disk and clock faults. Every node builds the same one."""

import itertools
import random
from typing import NamedTuple

BROKER_IDS = [1, 2, 3, 4, 5, 6]
CONTROLLER_IDS = [101, 102, 103]
RACK_COUNT = 3
ACTIVE_CONTROLLER = "active-controller"
COMMON_KINDS = ["kill", "kill", "pause", "pause", "stop", "stall", "stall-all", "io-error", "injected-full", "full"]
OUTAGE_KINDS = ["kill", "stop", "stop", "pause", "stall", "stall-all", "io-error", "throttle"]
# Shorter than the default, so that the longer outages get permanent substitutes.
GRACE_PERIOD_S = 25
LONG_OUTAGE_S = 45
DAY_S = 86400
CLOCK_OFFSETS_S = [8 * DAY_S, -DAY_S, 3650 * DAY_S, 600, -600]
DESTRUCTIVE_KINDS = {"wipe", "old-disk", "corrupt"}
DESTRUCTIVE_FAULTS = [
    ("wipe", 1),
    ("old-disk", 2),
    ("wipe", 101),
    ("wipe", 5),
    ("corrupt", 3),
    ("old-disk", 102),
    ("old-disk", 6),
    ("wipe", 4),
    ("wipe", 103),
    ("old-disk", 1),
    ("wipe", 2),
    ("corrupt", 3),
    ("old-disk", 101),
    ("wipe", 6),
]


class Fault(NamedTuple):
    start_s: float
    kind: str
    targets: list
    length_s: float = 0


def draw_substitute_faults(rng, start_s):
    """One broker is out long enough for substitutes. Others fail while those serve, and while it backfills."""
    first_id, second_id, third_id, *other_ids = rng.sample(BROKER_IDS, len(BROKER_IDS))
    length_s = rng.choice([14, 20, 26, LONG_OUTAGE_S])
    return [
        Fault(start_s, rng.choice(OUTAGE_KINDS), [first_id], length_s),
        Fault(start_s + rng.uniform(1, 6), rng.choice(OUTAGE_KINDS), [second_id], rng.choice([2, 4, 8])),
        Fault(start_s + length_s - rng.uniform(1, 5), "kill", rng.sample(other_ids, rng.randint(1, 3)), 1),
        Fault(start_s + length_s + rng.uniform(2, 12), rng.choice(["kill", "pause", "stall"]), [third_id], 3),
    ], length_s + 17


def draw_round_kinds(rng, destructive_kind, destructive_id):
    kinds = [
        ("kill", BROKER_IDS),
        (rng.choice(["staggered-kill", "staggered-kill", "stall-then-kill"]), BROKER_IDS),
        (rng.choice(COMMON_KINDS + ["throttle"]), rng.sample(BROKER_IDS, 1)),
        (rng.choice(COMMON_KINDS), rng.sample(BROKER_IDS, rng.choice([2, 2, 3, 5, 5, 6]))),
        (rng.choice(COMMON_KINDS), rng.choice([[ACTIVE_CONTROLLER], rng.sample(CONTROLLER_IDS, rng.randint(1, 3))])),
        ("control-delay", rng.sample(BROKER_IDS, len(BROKER_IDS) - 1)),
        ("substitutes", []),
    ]
    rng.shuffle(kinds)
    if destructive_kind == "old-disk":
        kinds.insert(rng.randint(0, 4), ("copy-disk", [destructive_id]))
    if destructive_kind == "corrupt":
        kinds.insert(1, ("full-election", CONTROLLER_IDS))
    return kinds


def draw_round(rng, start_s, destructive_kind, destructive_id):
    """Returns the faults of one round, which ends with the loss of one disk, and the start of the next round."""
    faults = []
    for kind, targets in draw_round_kinds(rng, destructive_kind, destructive_id):
        if kind == "substitutes":
            overlapping_faults, length_s = draw_substitute_faults(rng, start_s)
            faults += overlapping_faults
        else:
            length_s = rng.choice([0.1, 0.5, 1, 2, 3, 5, 7, 12 if len(targets) == 1 else 2])
            length_s = {"full-election": 9, "control-delay": 6}.get(kind, length_s)
            faults.append(Fault(start_s, kind, targets, length_s))
        if kind == "control-delay":
            # Pausing the remaining broker makes the delayed ISR proposals stale.
            faults.append(Fault(start_s + 1, "pause", list(set(BROKER_IDS) - set(targets)), 2.5))
        start_s += length_s + rng.uniform(2, 6) + (7 if targets == BROKER_IDS else 0)
    outage_s = rng.choice([0, LONG_OUTAGE_S]) if destructive_id in BROKER_IDS else 0
    faults.append(Fault(start_s + 5, destructive_kind, [destructive_id], outage_s))
    if destructive_id in BROKER_IDS:
        # The lost disk may hold substitutes of the first peer. The second fails during the backfill.
        first_id, second_id = rng.sample([node_id for node_id in BROKER_IDS if node_id != destructive_id], 2)
        faults.append(Fault(start_s, "kill", [first_id], 8))
        faults.append(Fault(start_s + rng.uniform(8, 13), rng.choice(["kill", "stall", "stop"]), [second_id], 2))
        if outage_s:
            # Interrupts the copying by permanent substitutes.
            faults.append(Fault(start_s + 5 + GRACE_PERIOD_S + rng.uniform(1, 5), "kill", [first_id], 1))
    # Leaves time to become healthy, which the next round's loss of a disk requires.
    return faults, start_s + max(45, outage_s + 25)


def build_schedule(seed, duration_s):
    """Returns the faults in the order of their start."""
    rng = random.Random(seed)
    faults, start_s = [], 0
    for destructive_kind, destructive_id in itertools.islice(itertools.cycle(DESTRUCTIVE_FAULTS), seed % 100, None):
        if start_s >= duration_s:
            break
        round_faults, start_s = draw_round(rng, start_s, destructive_kind, destructive_id)
        faults += round_faults
    return sorted((fault for fault in faults if fault.start_s + fault.length_s <= duration_s), key=lambda f: f.start_s)


def build_clock_schedule(seed, duration_s):
    """Yields (start_s, end_s, node_id, offset_s). One clock is wrong at a time, for longer than the tested retention."""
    rng = random.Random(f"{seed}-clocks")
    offsets_s = itertools.cycle(CLOCK_OFFSETS_S)
    for index, start_s in enumerate(range(20, int(duration_s) - 70, 80)):
        node_id = rng.choice(CONTROLLER_IDS if index % 3 == 1 else BROKER_IDS)
        yield start_s, start_s + 70, node_id, next(offsets_s)


def get_rack_index(broker_id):
    return (broker_id - 1) % RACK_COUNT


def build_external_schedule(seed, duration_s, is_store):
    """Yields the faults that run_cluster.py applies to the store or to the machines, whatever the nodes' schedule does."""
    rng = random.Random(f"{seed}-external-{is_store}")
    store_kinds = ["store-pause", "store-kill", "store-credentials"]
    kinds = itertools.cycle(store_kinds if is_store else ["rack-loss", "kernel-throttle", "power-loss", "isolation"])
    start_s = 0
    while (start_s := start_s + rng.uniform(50, 90)) < duration_s - 40:
        kind, rack_index = next(kinds), rng.randrange(RACK_COUNT)
        rack_ids = [i for i in BROKER_IDS if get_rack_index(i) == rack_index] + [CONTROLLER_IDS[rack_index]]
        targets, lengths_s = {
            "rack-loss": (rack_ids, [10, 20, 35]),
            "kernel-throttle": (rack_ids[:1], [30]),
            "power-loss": (BROKER_IDS + CONTROLLER_IDS, [2]),
            "isolation": (rng.sample(rack_ids, rng.randint(1, 3)), [3, 8, 15]),
        }.get(kind, ([], [10, 20]))
        yield Fault(start_s, kind, targets, rng.choice(lengths_s))
