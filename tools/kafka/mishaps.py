"""Runs the cases in which Kafka or a space forgets, loses or changes something."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import backlog_mishaps
import connector_mishaps
import log_mishaps
import loss_mishaps
import old_brokers
import replica_mishaps
import traffic_mishaps
from rig import Broken, Rig, require, say
from stale_broker import deposed_broker, stale_broker, stale_first_batch

Case = Callable[[Rig], None]

CASES_AT_ONCE = 4
SIDE_BY_SIDE: list[Case] = [
    traffic_mishaps.traffic,
    traffic_mishaps.restored_after_upgrade,
    traffic_mishaps.restored_mid_request,
    traffic_mishaps.backup_mid_request,
    traffic_mishaps.restored_skipped_row,
    traffic_mishaps.closure_outlasts_successor,
    traffic_mishaps.successor_splits_backlog,
    traffic_mishaps.accepted_loss,
    stale_broker,
    stale_first_batch,
    deposed_broker,
    replica_mishaps.compacted_follower,
    replica_mishaps.uncompacted_successor,
    replica_mishaps.vanished_name,
    old_brokers.oldest_broker,
    old_brokers.busy_joins,
    backlog_mishaps.large_records,
    backlog_mishaps.oversized_records,
    backlog_mishaps.oversized_tuples,
    backlog_mishaps.many_partitions,
    log_mishaps.old_markers,
    log_mishaps.emptied_batch,
    connector_mishaps.fast_clock,
    log_mishaps.expiry,
    log_mishaps.remade_topic,
    loss_mishaps.restored_after_remade_topic,
    loss_mishaps.restored_skip,
    loss_mishaps.restored_twice,
    log_mishaps.compaction,
    log_mishaps.transactions,
    log_mishaps.former_compaction,
    log_mishaps.added_partition,
    log_mishaps.growth,
    connector_mishaps.lost_progress,
    connector_mishaps.deleted_rejects,
    connector_mishaps.deploy,
    connector_mishaps.older_record,
    connector_mishaps.forbidden_record,
    connector_mishaps.restore,
    connector_mishaps.resumed_restore,
    connector_mishaps.restored_start,
    connector_mishaps.restored_withdrawn_skip,
    connector_mishaps.corrected_start,
    connector_mishaps.corrected_skip,
    connector_mishaps.restored_growth,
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
ALONE: list[Case] = [
    log_mishaps.lost_end,
    loss_mishaps.lost_bookmarks,
    loss_mishaps.lost_only_bookmarks,
    loss_mishaps.restored_after_lost_end,
]
# These wait for minutes, and run only if they are named.
SLOW: list[Case] = [connector_mishaps.quota, traffic_mishaps.late_successor]


def check_mishaps(rig: Rig, names: str) -> None:
    usual = [case.__name__ for case in SIDE_BY_SIDE + ALONE]
    known = usual + [case.__name__ for case in SLOW]
    wanted = usual if names == "all" else names.split(",")
    require(set(wanted) <= set(known), f"the mishaps are {', '.join(known)}")

    def holds(case: Case) -> bool:
        if case.__name__ not in wanted:
            return True
        try:
            case(rig)
        except Broken as broken:
            say(f"{case.__name__}: FAILED: {broken}")
            return False
        say(f"{case.__name__}: held")
        return True

    with ThreadPoolExecutor(CASES_AT_ONCE) as pool:
        verdicts = list(pool.map(holds, SIDE_BY_SIDE + SLOW))
    verdicts += map(holds, ALONE)
    require(all(verdicts), "some mishaps did not end as expected")
