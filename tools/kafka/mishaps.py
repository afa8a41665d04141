"""Runs the cases in which Kafka or a space forgets, loses or changes something."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import connector_mishaps
import log_mishaps
import traffic_mishaps
from rig import Broken, Rig, require, say

Case = Callable[[Rig], None]

CASES_AT_ONCE = 4
SIDE_BY_SIDE: list[Case] = [
    traffic_mishaps.traffic,
    log_mishaps.expiry,
    log_mishaps.remade_topic,
    log_mishaps.compaction,
    log_mishaps.transactions,
    log_mishaps.added_partition,
    log_mishaps.growth,
    connector_mishaps.lost_progress,
    connector_mishaps.deleted_rejects,
    connector_mishaps.deploy,
    connector_mishaps.older_record,
    connector_mishaps.restore,
    connector_mishaps.rivals,
    connector_mishaps.new_protocol,
    connector_mishaps.no_connection,
    connector_mishaps.large_reject,
    connector_mishaps.set_in_key,
    connector_mishaps.forbidden_topic,
    connector_mishaps.least_rights,
    connector_mishaps.oauth,
]
# These stop the broker.
ALONE: list[Case] = [log_mishaps.lost_end]
# These show open bugs, so they are expected to fail. They run only if they are named.
OPEN: list[Case] = [log_mishaps.emptied_batch, traffic_mishaps.late_successor]


def check_mishaps(rig: Rig, names: str) -> None:
    usual = [case.__name__ for case in SIDE_BY_SIDE + ALONE]
    known = usual + [case.__name__ for case in OPEN]
    wanted = usual if names == "all" else names.split(",")
    require(set(wanted) <= set(known), f"the mishaps are {', '.join(known)}")

    def holds(case: Case) -> bool:
        if case.__name__ not in wanted:
            return True
        try:
            case(rig)
        except Broken as broken:
            say(f"{case.__name__}: {'still open' if case in OPEN else 'FAILED'}: {broken}")
            return case in OPEN
        say(f"{case.__name__}: held")
        return case not in OPEN

    with ThreadPoolExecutor(CASES_AT_ONCE) as pool:
        verdicts = list(pool.map(holds, SIDE_BY_SIDE + OPEN))
    verdicts += map(holds, ALONE)
    require(all(verdicts), "some mishaps did not end as expected")
