"""Each checker accepts a real record, and rejects that record with one thing changed.

sample-record.zip holds the record of `audit/run --minutes 0 --edges 3000 --rate 100
--rush-edges 10000 --faults kill_majority,kill_one,lose_two,add_and_drain,fill_heap,cut_pairs,
drained_returns --keep DIR`. The ballots, the silent takers, the probes of cuts and the release
without a file come from a second such run, with lose_two_of_five and cut_clients too. The takes
that are given up, the moves, outrun_follower, earlier_folder and rebuild come from a third.
The latecomers come from a run of their own, beside a node that was cut off. The town, the books,
the killed takers, the jobs in order and with retries, and the old pages come from a run with
cut_pairs, and the lone updates from another. The bookings, pause_briefly, fill_connections and
failed_start come from five nodes without other clients.
The journeys come from three nodes without other clients, of which one was killed, as do the
rows that expire. The profiles, the tuples in doubt and the continuous backup with its standby come
from five nodes without other clients, under kills and a pause.
To keep the test quick, it lacks most of the reads that are judged one by one.
Make it again if the record's form changes.
"""

import gc
import multiprocessing
import pickle
import tempfile
import unittest
import zipfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import record as records
import report
from checks.quitters import left_by
from checks.tickets import is_in_a_fault
from checks.verdict import Record, answered, ids, received, scanned, sent
from loads.releases import NEVER
from local.hangups import ABANDONED

DOCTORS = []
WORKERS = 4


def breaks(promise):
    return lambda doctor: DOCTORS.append((promise, doctor))


def with_tuples(events):
    return [event for event in answered(events) if event["got"].get("tuples")]


def last_route(record, wanted):
    return [route for route in answered(record["road.route"]) if wanted(route)][-1]


@breaks("task-once")
def a_receipt_is_doubled(record):
    receipts = record["bank.receipts"][0]["tuples"]
    receipts.append(receipts[0])


@breaks("task-once")
def a_receipt_is_lost(record):
    record["bank.receipts"][0]["tuples"].pop()


@breaks("serial")
def money_is_made(record):
    scanned(record["bank.accounts"])[0]["balance"] += 1


@breaks("serial")
def a_transfer_is_wrongly_refused(record):
    next(r for r in scanned(record["bank.receipts"]) if r["paid"])["paid"] = False


@breaks("serial")
def two_transfers_read_one_balance(record):
    next(r for r in scanned(record["bank.receipts"]) if r["fromStep"])["fromStep"] -= 1


@breaks("snapshot")
def a_scan_mixes_two_states(record):
    early, late = record["bank.scan"][0], record["bank.scan"][-1]
    early["tuples"] = [a for a in early["tuples"] if a["id"]]
    early["tuples"] += [a for a in late["tuples"] if not a["id"]]
    record["bank.scan"] = [early]


@breaks("snapshot")
def a_scan_is_stale(record):
    record["bank.scan"][-1]["tuples"] = record["bank.scan"][0]["tuples"]


@breaks("read-output")
def neither_a_transfer_nor_its_receipt_is_seen(record):
    record["bank.output"][0]["got"]["tuples"] = []


@breaks("upgrade")
def old_code_runs_after_new(record):
    for upgrade in record["bank.upgrade"]:
        del upgrade["tries"][1:]
    max(scanned(record["bank.receipts"]), key=lambda r: r["fromStep"]).update(edition=1, added=0)


@breaks("backup")
def a_backup_holds_half_a_task(record):
    record["copy.receipts"][0]["tuples"].pop()


@breaks("backup-instant")
def an_instant_holds_a_later_transfer(record):
    last = record["diary.restored"][-1]
    last["at"] = last["covered"] = record["diary.transfer"][0]["end"]


@breaks("backup-instant")
def an_instant_is_older_than_it_says(record):
    earliest = min(record["diary.restored"], key=lambda copy: copy["at"])
    earliest["at"] = earliest["covered"] = record["diary.restored"][-1]["at"]


@breaks("standby")
def a_standby_lacks_a_transfer(record):
    record["diary.promoted"][0]["Receipt"].pop()


@breaks("standby")
def a_standby_has_an_old_state(record):
    earliest = min(record["diary.restored"], key=lambda copy: copy["at"])
    record["diary.promoted"][0] |= {kind: earliest[kind] for kind in ("Account", "Receipt")}


@breaks("protected")
def a_protected_space_is_dropped(record):
    record["diary.drop"][-1]["status"] = 200


@breaks("in-doubt")
def a_take_that_failed_loses_its_tuple(record):
    with_tuples(record["letter.take"])[0]["status"] = None


@breaks("in-doubt")
def a_delivered_tuple_comes_back(record):
    record["letter.left"][0]["tuples"] += received(record["letter.take"])[:1]


@breaks("profile-fresh")
def a_truck_lacks_the_last_rows(record):
    trucks = [route for route in record["fleet.route"] if route["profile"] == "truck"]
    for route in trucks:
        route["got"] = next(it["got"] for it in trucks if it["edge"] == route["edge"])


@breaks("profiles-agree")
def a_truck_keeps_another_of_two_rows(record):
    record["fleet.final"][0]["weights"]["truck"][0] -= 1


@breaks("profiles-agree")
def a_van_takes_longer_than_the_car(record):
    record["fleet.final"][0]["times"]["van"][0] += 1


@breaks("row-expiry")
def a_row_expires_early(record):
    record["almanac.gone"][-1]["clock"] = record["almanac.gone"][0]["clock"]


@breaks("row-expiry")
def a_row_is_lost_on_its_way_to_the_bag(record):
    record["almanac.gone"][-1]["ids"].pop()


@breaks("finish")
def a_round_is_called_finished_early(record):
    record["relay.round"][-1]["counters"] = record["relay.round"][-2]["counters"]


@breaks("failed-task")
def a_failed_task_leaves_its_change(record):
    played = next(r for r in record["relay.round"] if r["tokens"][-1]["hops"] < 0)
    played["counters"][0]["sum"] += played["tokens"][-1]["seed"]


@breaks("read-write")
def a_read_is_stale(record):
    (dial,) = received(record["dial.read"][-1:])
    dial["value"] = [d["value"] for d in sent(record["dial.set"]) if d["id"] == dial["id"]][-2]


@breaks("unknown-order")
def a_failed_write_applies_late(record):
    overwritten = ids(sent(record["late.overwrite"]))
    next(dial for dial in scanned(record["late.dials"]) if dial["id"] in overwritten)["value"] = 1


@breaks("take-once")
def a_parcel_is_taken_and_also_lapses(record):
    record["parcel.lapsed"][0]["tuples"].append(received(record["parcel.take"])[0])


@breaks("take-once")
def a_take_loses_its_parcel(record):
    saved = ids(sent(record["parcel.send"]))
    take = next(t for t in with_tuples(record["parcel.take"]) if ids(received([t]))[0] in saved)
    take["got"]["tuples"].pop(0)


@breaks("take-none")
def a_take_overlooks_a_parcel(record):
    for take in record["parcel.take"]:
        take["got"]["tuples"].clear()


@breaks("watch")
def a_watch_skips(record):
    with_tuples(record["bank.watch"])[0]["got"]["tuples"].pop()


@breaks("watch")
def a_watch_reorders(record):
    record["parcel.watch"].reverse()


@breaks("timer")
def a_timer_fires_early(record):
    with_tuples(record["lapsed.watch"])[0]["end"] = record["parcel.send"][0]["end"]


@breaks("lease-once")
def a_refused_completion_counts(record):
    late = next(event for event in record["job.complete"] if event["status"] == 404)
    next(d for d in scanned(record["job.done"]) if d["id"] == late["job"])["sha256"] = late["lease"]


@breaks("lease-alone")
def two_workers_hold_one_job(record):
    record["job.release"].clear()
    first = min(with_tuples(record["job.lease"]), key=lambda lease: lease["end"] - lease["begin"])
    record["job.lease"].append(first | {"got": first["got"] | {"lease": "another"}})


@breaks("no-majority")
def a_minority_accepts_a_write(record):
    write = next(event for event in record["dial.set"] if len(event["tries"]) == 1)
    record["outage"].append({"begin": write["begin"] - 0.001, "end": write["end"] + 0.001})


@breaks("stale-ok")
def a_stale_lookup_fails(record):
    for route in record["road.route"]:
        route["tries"][0]["status"] = None


@breaks("same-key")
def a_repeated_take_gets_something_else(record):
    with_tuples(record["repeat"])[0]["got"]["tuples"].pop()


@breaks("errors")
def a_fault_causes_a_500(record):
    record["dial.set"][0]["tries"][0].update(status=500, error={"error": "x", "message": "y"})


@breaks("progress")
def a_workload_never_ends(record):
    record["finished"].pop()


@breaks("route-exact")
def a_time_is_off_by_one(record):
    last_route(record, lambda route: route["got"]["reachable"])["got"]["time"] += 1


@breaks("route-exact")
def a_time_is_too_short(record):
    last_route(record, lambda route: route["got"]["time"])["got"]["time"] -= 1


@breaks("route-exact")
def a_path_skips_vertices(record):
    del last_route(record, lambda route: len(route["got"].get("path") or []) > 9)["got"]["path"][
        1:8
    ]


@breaks("route-exact")
def an_answer_names_the_wrong_run(record):
    record["road.reach"][-1]["got"]["run"] = record["road.origin"][0]["got"]["run"]


@breaks("route-fresh")
def a_default_lookup_is_stale(record):
    route = last_route(record, lambda route: not {"stale", "min_run"} & route["ask"].keys())
    route["got"]["run"] = record["road.origin"][0]["got"]["run"]


@breaks("traffic")
def a_row_is_lost(record):
    record["road.changes"][0]["got"]["rows"].pop(0)


@breaks("recovery")
def a_node_dies(record):
    record["death"].append({"name": "node-1", "exit": 1})


@breaks("minority")
def one_lost_node_stops_the_writes(record):
    record["one.lost"].append(record["outage"][0])


@breaks("status")
def status_is_slow(record):
    record["status"][0]["seconds"] = 5.1


@breaks("two-lost")
def a_refusal_names_no_node(record):
    record["two.write"][0]["got"]["message"] = "partition 1 is not available"


@breaks("mirror")
def a_fresh_view_is_stale(record):
    first, last = record["bank.scan"][0], record["bank.scan"][-1]
    record["bank.mirror"].append(last | {"tuples": first["tuples"]})


@breaks("pipelined")
def two_writes_change_places(record):
    record["chain"][-1]["links"][0][2] = 1


@breaks("pipelined")
def a_refused_write_applies(record):
    record["chain"][-1]["refused"].append([0, 1])


@breaks("pipelined")
def a_doubtful_write_applies_twice(record):
    record["chain"][-1]["unknown"].append([0, 7])
    record["chain"][-1]["links"][0][1] += 7


@breaks("take-any")
def a_driver_is_taken_and_stays(record):
    ride = next(ride for ride in scanned(record["ride.rides"]) if ride["driver"])
    record["ride.idle"][0]["tuples"].append({"id": ride["driver"]})


@breaks("merge")
def a_merge_drops_a_word(record):
    record["word.round"][-1]["counts"][0]["times"] -= 1


@breaks("new-space")
def a_fork_is_doubled(record):
    forks = record["dinner"][0]["forks"]
    forks.append(forks[0])


@breaks("rush-exact")
def a_sampled_time_is_off_by_one(record):
    next(r for r in record["rush.route"] if r["got"]["reachable"])["got"]["time"] += 1


@breaks("rush-fresh")
def a_lookup_misses_the_update_before_it(record):
    *_, route = (route for route in record["rush.route"] if "stale" not in route["ask"])
    route["got"] = record["rush.route"][0]["got"]


@breaks("rush-traffic")
def an_edge_ends_with_another_weight(record):
    record["rush.changes"][0]["got"]["rows"][0][2] = 1


@breaks("rush-traffic")
def a_row_overtakes_an_earlier_one(record):
    for write in record["rush.traffic"]:
        write["got"]["runs"] = [(10**6 - run, mask) for run, mask in write["got"]["runs"]]


@breaks("rush-rate")
def updates_are_slow_between_faults(record):
    for write in record["rush.traffic"][::2]:
        write["end"] += 1


@breaks("rush-rate")
def lookups_are_slow_between_faults(record):
    for some in record["rush.lookups"]:
        some["in_time"] //= 2


@breaks("few-tasks")
def an_update_touches_every_cell(record):
    for update in record["rush.alone"]:
        update["after"]["repair cell"] += 4


@breaks("few-tasks")
def an_update_opens_every_door(record: Record) -> None:
    record["rush.alone"][0]["after"]["open door"] += 11


@breaks("query")
def a_query_is_stale(record):
    record["bank.query"][-1]["tuples"] = record["bank.query"][0]["tuples"]


@breaks("runs")
def a_scan_shows_half_a_run(record):
    record["pot.scan"][-1]["tuples"][0]["sum"] -= 1


@breaks("runs")
def a_scan_shows_an_old_run(record):
    record["pot.scan"][-1]["tuples"] = record["pot.scan"][0]["tuples"]


@breaks("backup-runs")
def a_backup_lacks_a_saved_write(record):
    record["pots.restored"][0]["begin"] = record["pot.sights"][0]["end"]
    record["copy.sights"][0]["tuples"].pop()


@breaks("backup-runs")
def a_backup_lacks_a_tuple_in_flight(record):
    scanned(record["copy.pots"])[0]["sum"] -= 1


@breaks("stages")
def a_later_stage_opens_early(record):
    scanned(record["pot.sights"])[-1]["sum"] -= 1


@breaks("guard")
def an_enabled_task_is_left_waiting(record):
    played = next(r for r in record["shop.round"] if r["read"]["Sale"])
    read, number = played["read"], played["read"]["Sale"].pop()["order"]
    orders = [order for r in record["shop.round"] for order in r["written"]["Order"]]
    read["Order"].append(next(order for order in orders if order["id"] == number))
    read["Shelf"][0]["count"] += read["Order"][-1]["count"]


@breaks("guard")
def a_task_fires_without_its_input(record):
    for played in record["shop.round"]:
        played["written"]["Licence"].clear()


@breaks("absence")
def two_tasks_find_a_name_free(record):
    read = record["shop.round"][0]["read"]
    read["Name"].append({"claim": read["Loser"].pop()["id"]})


@breaks("late-input")
def a_waiting_task_is_never_woken(record):
    case = next(case for case in record["teller"] if case["cure"] == "open")
    case["after"] = case["before"]


@breaks("parked")
def a_retried_task_fires_twice(record):
    next(case for case in record["teller"] if case["cure"] == "retry")["after"]["paid"] *= 2


@breaks("monitoring")
def a_lone_node_calls_itself_ready(record):
    for asked in record["monitor"]:
        asked["status"] = 200


@breaks("no-hang")
def a_node_stops_answering(record):
    for asked in record["monitor"][-400:]:
        asked["status"] = 503


@breaks("recovery")
def the_cluster_stays_unhealthy(record):
    record["fault"][0]["trouble"] = "not healthy"


@breaks("recovery")
def a_node_logs_a_stack_trace(record):
    record["slip"].append({"log": "node-1.log", "line": "\tat blackboard.Anything"})


@breaks("errors")
def an_internal_error_passes_for_an_outage(record):
    error = {"error": "unavailable", "message": "only the loop may do this"}
    record["dial.set"][0]["tries"][0].update(status=503, error=error)


@breaks("unsafe-step")
def a_needed_node_may_stop(record):
    record["unsafe"][0]["exit"] = 0


@breaks("placement")
def a_drained_node_keeps_a_replica(record):
    seen = next(seen for seen in record["placement"] if not seen["holds"])
    seen["groups"][0][0] = seen["node"]


@breaks("full-heap")
def a_full_heap_drops_a_row(record):
    record["heap.full"][0]["count"] = record["heap.full"][0]["saved"] - 1


@breaks("partial-cut")
def runs_stop_in_a_partial_cut(record):
    record["pot.scan"] = []


@breaks("departed")
def a_new_node_gets_a_departed_id(record):
    numbers = record["returned"][0]["ids"]
    numbers[-1] = numbers[0]


@breaks("run-lease-once")
def a_job_in_runs_is_done_twice(record):
    done = record["run-job.done"][0]["tuples"]
    done.append(done[0])


@breaks("run-lease-alone")
def a_run_outlasts_a_completed_lease(record):
    for event in record["run-job.complete"]:
        event["status"] = 404


@breaks("tiers")
def the_last_tier_is_read_at_an_older_run(record):
    max(record["cascade.scan"][-1]["tuples"], key=lambda basin: basin["id"])["sum"] -= 1


@breaks("restore-whole")
def half_a_restored_space_is_counted(record):
    answered(record["shelf.count"])[0]["got"]["count"] //= 2


@breaks("run-take")
def a_take_gets_a_replaced_row(record):
    taken = (item for played in record["ticket.round"] for item in played["taken"])
    next(item for item in taken if "value" in item)["value"] -= 1


@breaks("hang-up")
def a_taker_that_left_consumes_a_tuple(record):
    for played in record["ticket.left"]:
        played["taken"].pop()


@breaks("key-order")
def a_younger_trigger_fires_first(record):
    first, second, *_ = (slip for slip in scanned(record["till.slips"]) if slip["till"] == 0)
    first["place"], second["place"] = second["place"], first["place"]


@breaks("watch-remote")
def a_watch_skips_a_remote_change(record):
    with_tuples(record["gauge.watch"])[0]["got"]["tuples"].pop()


@breaks("release-exact")
def the_new_map_answers_before_its_release(record):
    release = record["map.release"][0]
    release["before"] = release["after"] = 2**62


@breaks("release-exact")
def the_new_map_answers_before_a_release_that_timed_out(record):
    record["map.release"][-1] |= {"before": NEVER, "after": NEVER}


@breaks("release-pages")
def a_cursor_goes_on_in_the_next_map(record):
    route = answered(record["map.route"])[-1]
    record["map.old_page"].append(route | {"run": route["got"]["run"] - 1})


@breaks("release-fresh")
def runs_begin_again_after_a_release(record):
    [r for r in answered(record["map.route"]) if "stale" not in r["ask"]][-1]["got"]["run"] = 1


@breaks("release-traffic")
def a_release_forgets_a_live_weight(record):
    record["map.changes"][0]["got"]["rows"].pop()


@breaks("gathered")
def a_slip_comes_after_its_stage_opened(record):
    record["ballot.scan"][-1]["tuples"][0]["splits"] = 1


@breaks("gathered")
def a_slip_is_lost(record):
    record["ballot.scan"][-1]["tuples"][0]["sum"] -= 1


@breaks("fired-count")
def a_new_leader_counts_afresh(record):
    for rule in record["ballot.stats"][0]["got"]["rules"]:
        rule["fired"] -= 1


@breaks("silent-taker")
def a_stopped_client_takes(record):
    for played in record["silent.round"]:
        played.update(taken=[], woke=played["due"][0], rest=played["due"][1:])


@breaks("detour")
def a_node_cannot_reach_the_far_side(record):
    record["detour.node"][0]["status"] = 503


@breaks("five-replicas")
def two_lost_nodes_stop_five_replicas(record):
    record["ballot.scan"].clear()


def given_up(record, op):
    calm = (played for played in record[op] if not is_in_a_fault(record, played))
    return next(played for played in calm if left_by(played))


@breaks("given-up")
def an_interrupted_take_drops_its_tuple(record):
    next(played for played in record["quit.errand"] if played["got"])["got"].pop()


@breaks("given-up")
def a_returned_tuple_is_missing_for_a_while(record):
    given_up(record, "quit.errand")["read"].pop()


@breaks("given-up")
def a_returned_tuple_counts_as_new(record):
    given_up(record, "quit.errand")["deliveries"][0] = 1


@breaks("given-up")
def a_rule_misses_a_returned_row(record):
    number = left_by(given_up(record, "quit.tally"))[0]
    next(row for row in scanned(record["quit.tallies"]) if row["id"] == number)["count"] = 1


@breaks("moved")
def a_scan_has_a_removal_without_its_write(record):
    record["item.scan"][-1]["tuples"].pop()


@breaks("moved")
def a_backup_has_an_item_at_steps_far_apart(record):
    items = record["item.backup"][-1]["tuples"]
    items.append(items[0] | {"step": items[0]["step"] + 3})


@breaks("moved")
def two_scans_show_two_histories(record):
    last = record["item.scan"][-1]
    for number in 0, 1:
        items = [item | {"step": item["step"] + (item["id"] == number)} for item in last["tuples"]]
        record["item.scan"].append(last | {"tuples": items})


@breaks("image")
def an_image_lacks_a_change_in_place(record):
    record["outrun"][0]["seen"][0][0][1500] -= 1


@breaks("earlier-folder")
def an_earlier_folder_is_trusted(record):
    begin = record["earlier.folder"][0]["begin"]
    answered(record["dial.read"])[0].update(begin=begin + 1, end=begin + 2)


@breaks("rebuilt")
def a_mirror_shows_the_lost_history(record):
    record["rebuilt"][0]["after"] = record["rebuilt"][0]["before"]


@breaks("rebuilt")
def a_write_goes_to_another_space(record):
    record["rebuilt"][0]["last"]["audit-trial"][-1] = 4


@breaks("rebuilt")
def a_scan_goes_on_in_the_new_cluster(record):
    record["rebuilt"][0]["paged"] = 200


@breaks("exited-taker")
def a_dead_client_takes(record: Record) -> None:
    record["leaver.round"][0]["taken"].pop()


@breaks("ordered-lease-once")
def a_job_in_order_is_lost(record: Record) -> None:
    record["ordered-job.done"][0]["tuples"].pop()


@breaks("ordered-lease-alone")
def a_job_in_order_is_refused_in_time(record: Record) -> None:
    for event in record["ordered-job.complete"]:
        event["status"] = 404


@breaks("lease-order")
def a_job_overtakes_an_older_one(record: Record) -> None:
    adds = record["ordered-job.add"]
    adds[5], adds[6] = adds[6], adds[5]


@breaks("retried-lease-once")
def a_job_is_done_and_also_given_up(record: Record) -> None:
    record["retried-job.failed"][0]["tuples"].append(scanned(record["retried-job.done"])[0])


@breaks("retried-lease-once")
def a_job_is_given_up_twice(record: Record) -> None:
    record["retried-job.failed"] *= 2


@breaks("retried-lease-alone")
def a_job_with_retries_is_refused_in_time(record: Record) -> None:
    for event in record["retried-job.complete"]:
        event["status"] = 404


def attempts(record: Record, number: int) -> list[dict]:
    leases = with_tuples(record["retried-job.lease"])
    return [lease for lease in leases if lease["got"]["deliveries"] == [number]]


@breaks("retries")
def a_job_is_given_up_early(record: Record) -> None:
    job, *_ = {*ids(received(attempts(record, 1)))} - {*ids(received(attempts(record, 2)))}
    record["retried-job.failed"][0]["tuples"].append({"id": job})


@breaks("retries")
def a_new_leader_forgets_an_attempt(record: Record) -> None:
    attempts(record, 2)[0]["got"]["deliveries"] = [1]


@breaks("retries")
def a_job_comes_back_without_a_pause(record: Record) -> None:
    released = {event["job"]: event["begin"] for event in record["retried-job.release"][::-1]}
    for lease in attempts(record, 2):
        lease["end"] = released.get(lease["got"]["tuples"][0]["id"], lease["end"]) + 0.1


@breaks("index")
def an_index_lacks_a_row(record: Record) -> None:
    record["book.round"][-1]["of_colour"].pop()


@breaks("index")
def an_index_keeps_a_stale_entry(record: Record) -> None:
    record["book.round"][-1]["count"] += 1


@breaks("index")
def pages_are_out_of_order(record: Record) -> None:
    record["book.round"][-1]["in_range"].reverse()


@breaks("index")
def an_index_lags_its_snapshot(record: Record) -> None:
    record["book.query"][-1]["got"]["answer"]["keyed"][0]["pages"] += 1


@breaks("expiry")
def a_speed_expires_early(record: Record) -> None:
    for write in record["town.speeds"]:
        write["ttl"] = write["ttl"] and write["ttl"] + 5


@breaks("expiry")
def a_speed_never_expires(record: Record) -> None:
    for write in record["town.speeds"]:
        write["ttl"] = write["ttl"] or 1


@breaks("expiry")
def an_older_reading_applies(record: Record) -> None:
    for write in record["town.speeds"]:
        write["observed_at"] = write["observed_at"] and 2**32 - write["observed_at"]


@breaks("incidents")
def an_incident_never_ends(record: Record) -> None:
    for write in record["town.incident"]:
        write["ttl"] = write["ttl"] or 1


@breaks("incidents")
def an_incident_closes_nothing(record: Record) -> None:
    named = [edge for write in record["town.incident"] for edge in write["edges"]]
    listed = record["town.changes"][-1]["got"]
    listed["rows"] = [row for row in listed["rows"] if row[:2] not in named]


@breaks("positions")
def a_trip_is_a_hundredth_too_long(record: Record) -> None:
    for trip in record["town.trip"]:
        trip["got"]["time"] = trip["got"]["time"] and trip["got"]["time"] * 1.01


@breaks("positions")
def a_closure_moves_a_position(record: Record) -> None:
    snaps = (trip["got"]["from_snap"] for trip in record["town.trip"])
    next(snap for snap in snaps if snap.get("closed"))["position"][0] += 0.0001


@breaks("left-in-pause")
def a_paused_node_revives_a_write(record: Record) -> None:
    received(record["pause.dials"])[0]["value"] = ABANDONED


@breaks("left-in-queue")
def a_queued_removal_applies_late(record: Record) -> None:
    record["queue.dials"][0]["got"]["tuples"].pop()


@breaks("failed-start")
def a_damaged_partition_goes_on(record: Record) -> None:
    record["mark.doubt"][-1] |= {"status": 200, "got": {"count": 1}}


@breaks("failed-start")
def the_original_folder_brings_nothing_back(record: Record) -> None:
    record["mark.count"][0]["got"]["count"] = 1


@breaks("grown-records")
def a_moved_row_loses_its_newer_field(record: Record) -> None:
    max(scanned(record["booking.rows"]), key=lambda booking: booking["day"])["deposit"] = 0


@breaks("grown-records")
def a_wrapped_record_loses_its_newer_field(record: Record) -> None:
    scanned(record["booking.invoices"])[0]["booking"]["deposit"] = 0


@breaks("grown-records")
def a_plain_update_is_parked(record: Record) -> None:
    record["booking.parked"][0]["tasks"][0]["rule"] = "extend"


def fresh_journeys(record):
    replies = answered(record["transit.journey"])
    return [reply for reply in replies if reply["got"]["journeys"] and not reply["stale"]]


@breaks("journeys")
def a_journey_is_missed(record):
    fresh_journeys(record)[-1]["got"]["journeys"].pop()


@breaks("journeys")
def a_journey_is_from_an_old_run(record):
    fresh_journeys(record)[-1]["got"]["run"] -= 20


@breaks("journeys")
def the_reports_are_ignored(record):
    for message in record["transit.report"]:
        message["reports"] = {}


class Copy(dict):
    """A record that unpacks each op's events only when they are wanted."""

    def __init__(self, pickles):
        self.pickles = pickles

    def __missing__(self, op):
        return self.setdefault(op, pickle.loads(self.pickles[op]) if op in self.pickles else [])

    def values(self):
        return [self[op] for op in self.pickles]


class CheckersTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        # Searching each copy of the record for cycles would take most of the time.
        gc.disable()
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        with zipfile.ZipFile(Path(__file__).with_name("sample-record.zip")) as sample:
            sample.extractall(cls.folder)
        cls.pickles = {op: pickle.dumps(events) for op, events in records.read(cls.folder).items()}
        cls.verdicts, cls.checkers = {}, {}
        for check in report.checkers(cls.folder):
            for verdict in check(Copy(cls.pickles)):
                cls.verdicts[verdict.name], cls.checkers[verdict.name] = verdict, check

    def test_the_real_record_keeps_every_promise(self):
        self.assertEqual([], [name for name, verdict in self.verdicts.items() if not verdict.kept])
        self.assertEqual(self.verdicts.keys(), {promise for promise, _ in DOCTORS})

    def test_a_release_that_timed_out_may_have_switched_or_not(self):
        switched, unswitched = Copy(self.pickles), Copy(self.pickles)
        switched["map.release"][-1]["after"] = NEVER
        last = unswitched["map.release"][-1]
        unswitched["map.release"].append({"before": last["after"], "after": NEVER, "attempts": []})
        for record in switched, unswitched:
            self.assertEqual(
                [], [v.name for v in self.checkers["release-exact"](record) if not v.kept]
            )

    def test_an_empty_record_keeps_none(self):
        for check in report.checkers(self.folder):
            self.assertEqual([], [v.name for v in check(defaultdict(list)) if v.kept])

    def test_each_doctored_record_is_rejected(self):
        with ProcessPoolExecutor(WORKERS, multiprocessing.get_context("fork")) as pool:
            caught = list(pool.map(is_rejected, range(len(DOCTORS))))
        self.assertEqual([], [d.__name__ for (_, d), found in zip(DOCTORS, caught) if not found])


def is_rejected(number):
    promise, doctor = DOCTORS[number]
    record = Copy(CheckersTest.pickles)
    doctor(record)
    (verdict,) = (v for v in CheckersTest.checkers[promise](record) if v.name == promise)
    return bool(verdict.violations)
