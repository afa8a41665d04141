"""Speeds and incidents end on time, and trips between positions follow from them.

No reply says in which run something expired. So each answer is held against every state that its
run and its times allow, and a trip's time against the best and the worst of those.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass
from functools import cache

import streets
from checks.verdict import Record, Verdict, answered
from streets import Edge

LATE_SECONDS, LATE_SHARE, LATE_AFTER_FAULT_SECONDS = 3, 1 / 20, 15
# The service counts whole milliseconds, on another clock.
SLACK_SECONDS = 0.005
# The manual gives no radius of the earth, and positions are rounded to a tenth of a metre.
TIME_SHARE, SNAP_METRES = 0.001, 0.3
SLOWEST_KM_AN_HOUR = 5


@dataclass
class Change:
    """From its run on it holds until `holds_until` at least, and has ended by `gone_by`."""

    run: int
    value: object
    holds_until: float = math.inf
    gone_by: float = math.inf
    ended_in_run: float = math.inf

    def may_hold(self, answer: dict) -> bool:
        return answer["begin"] <= self.gone_by and answer["got"]["run"] < self.ended_in_run

    def may_have_ended(self, answer: dict) -> bool:
        return answer["end"] >= self.holds_until


class History:
    """Each kind of change has one writer, so the record has them in their order."""

    def __init__(self, record: Record) -> None:
        faults = record["fault"] + record["disturbance"] + record["outage"]
        self.faults = sorted((fault["begin"], fault["end"]) for fault in faults)
        self.speeds, self.closures, self.incidents = (defaultdict(list) for _ in range(3))
        self.names, self.dropped = defaultdict(set), 0
        newest = defaultdict(int)
        for write in answered(record["town.speeds"]):
            for run, (tail, head, speed) in zip(write["got"]["runs"], write["rows"]):
                if (observed := write["observed_at"]) and observed < newest[tail, head]:
                    self.dropped += 1
                else:
                    newest[tail, head] = observed or newest[tail, head]
                    weight = streets.milliseconds(speed)
                    self.speeds[tail, head].append(self.change(write, run, weight))
        for write in answered(record["town.closure"]):
            for run, (tail, head, word) in zip(write["got"]["runs"], write["rows"]):
                self.closures[tail, head].append(Change(run, word == "closed"))
        for write in answered(record["town.incident"]):
            edges = set(map(tuple, write["edges"]))
            self.incidents[write["name"]].append(self.change(write, write["got"]["run"], edges))
            for edge in edges:
                self.names[edge].add(write["name"])

    def change(self, write: dict, run: int, value: object) -> Change:
        if not (ttl := write["ttl"]):
            return Change(run, value)
        earliest, latest = write["begin"] + ttl - SLACK_SECONDS, write["end"] + ttl
        gone_by = latest + max(LATE_SECONDS, ttl * LATE_SHARE)
        if any(begin < gone_by and earliest < end for begin, end in self.faults):
            gone_by = self.after_calm(latest, LATE_AFTER_FAULT_SECONDS)
        return Change(run, value, earliest, gone_by)

    def after_calm(self, time: float, seconds: float) -> float:
        """Only the time between faults counts, since one fault soon follows another."""
        for begin, end in self.faults:
            if time < end and begin < time + seconds:
                time, seconds = end, seconds - max(0, begin - time)
        return time + seconds

    def closed(self, edge: Edge, answer: dict) -> set[bool]:
        """Whether the edge may be closed, open, or either."""
        row = last(self.closures[edge], answer)
        incidents = [last(self.incidents[name], answer) for name in self.names[edge]]
        incidents = [each for each in incidents if each and edge in each.value]
        if row and row.value or not all(each.may_have_ended(answer) for each in incidents):
            return {True}
        return {False, any(each.may_hold(answer) for each in incidents)}

    def open_weights(self, edge: Edge, answer: dict) -> list[float]:
        speed, loaded = last(self.speeds[edge], answer), streets.loaded_milliseconds(edge)
        if not speed:
            return [loaded]
        if not speed.may_have_ended(answer):
            return [speed.value]
        return [loaded, speed.value] if speed.may_hold(answer) else [loaded]

    def weights(self, edge: Edge, answer: dict) -> list[float]:
        closed = self.closed(edge, answer)
        return [math.inf] * (True in closed) + self.open_weights(edge, answer) * (False in closed)


def last(changes: list[Change], answer: dict) -> Change | None:
    count = bisect_right(changes, answer["got"]["run"], key=lambda change: change.run)
    return changes[count - 1] if count else None


def check(record: Record) -> list[Verdict]:
    expiry = Verdict("expiry", "a speed ends neither early nor late, and an older one is dropped")
    incidents = Verdict("incidents", "an edge is closed just while an incident or a row names it")
    positions = Verdict("positions", "positions snap to their roads, and trips between are exact")
    history = History(record)
    for listing in by_run(record["town.incidents"]):
        judge_incidents(incidents, history, listing)
    for listing in by_run(record["town.changes"]):
        judge_edges(expiry, incidents, history, listing)
    for trip in answered(record["town.trip"]):
        judge_trip(positions, history, trip)
    for verdict, changes in (expiry, history.speeds), (incidents, history.incidents):
        ended = sum(change.ended_in_run < math.inf for some in changes.values() for change in some)
        verdict.saw("seen to end by themselves", ended)
        verdict.saw("releases of the map", len(record["town.release"]))
    expiry.saw("speeds dropped as older", history.dropped)
    return [expiry, incidents, positions]


def by_run(answers: list[dict]) -> list[dict]:
    return sorted(answered(answers), key=lambda answer: answer["got"]["run"])


def where(answer: dict) -> str:
    server, run = answer["tries"][-1]["server"], answer["got"]["run"]
    return f"{server}{answer['path']} from {answer['begin']:.3f} to {answer['end']:.3f}, run {run}"


def note_end(change: Change | None, answer: dict) -> None:
    """What one run has shown as ended may not come back in a later one."""
    if change and change.may_have_ended(answer):
        change.ended_in_run = min(change.ended_in_run, answer["got"]["run"])


def judge_incidents(verdict: Verdict, history: History, listing: dict) -> None:
    listed = {each["id"]: set(map(tuple, each["edges"])) for each in listing["got"]["incidents"]}
    for name in listed.keys() | history.incidents.keys():
        put = last(history.incidents[name], listing)
        if name in listed:
            right = put and put.value == listed[name] and put.may_hold(listing)
        else:
            right = not put or not put.value or put.may_have_ended(listing)
            note_end(put, listing)
        if not right:
            verdict.require(False, f"{where(listing)}: {name} is {listed.get(name)} after {put}")
    verdict.saw("incidents listed", len(listed))


def judge_edges(expiry: Verdict, incidents: Verdict, history: History, listing: dict) -> None:
    listed = {(tail, head): weight for tail, head, weight in listing["got"]["rows"]}
    # A slow list ends its page early, and then says nothing of the edges that it leaves out.
    touched = (
        [] if listing["got"].get("next") else [*history.speeds, *history.closures, *history.names]
    )
    for edge in {*listed, *touched}:
        weight = listed.get(edge) or streets.loaded_milliseconds(edge)
        if (weight == "closed") not in history.closed(edge, listing):
            incidents.require(False, f"{where(listing)}: {edge} is {weight}")
        if weight == "closed":
            incidents.saw("closed edges listed", 1)
            continue
        speed, allowed = last(history.speeds[edge], listing), history.open_weights(edge, listing)
        if not any(is_about(weight, each) for each in allowed):
            expiry.require(False, f"{where(listing)}: {edge} weighs {weight} after {speed}")
        elif speed and not is_about(weight, speed.value):
            note_end(speed, listing)
    expiry.saw("lists", 1)
    expiry.saw("speeds listed", sum(weight != "closed" for weight in listed.values()))


def is_about(time: float, true_time: float) -> bool:
    return math.isclose(time, true_time, rel_tol=TIME_SHARE)


def judge_trip(verdict: Verdict, history: History, trip: dict) -> None:
    got, weights = trip["got"], cache(lambda edge: history.weights(edge, trip))
    best = streets.trip(*trip["points"], lambda edge: min(weights(edge)))
    worst = streets.trip(*trip["points"], lambda edge: max(weights(edge)))
    time = got["time"] if got["reachable"] else math.inf
    slack = 2 * SNAP_METRES * 3600 / SLOWEST_KM_AN_HOUR
    right = best * (1 - TIME_SHARE) - slack <= time <= worst * (1 + TIME_SHARE) + slack
    verdict.require(right, f"{where(trip)}: {time} is not from {best:.0f} to {worst:.0f}")
    for point, snap in zip(trip["points"], (got["from_snap"], got["to_snap"])):
        off = math.dist(snap["position"], streets.position_of(point)) * streets.METRES_A_DEGREE
        verdict.require(off <= SNAP_METRES, f"{where(trip)}: {snap} is {off:.1f} m from {point}")
        tail, head, _ = point
        ways = history.closed((tail, head), trip), history.closed((head, tail), trip)
        allowed = {there and back for there in ways[0] for back in ways[1]}
        verdict.require(snap.get("closed", False) in allowed, f"{where(trip)}: {snap} at {point}")
        verdict.saw("positions on closed roads", snap.get("closed", False))
    verdict.saw("trips", 1)
    verdict.saw("of them with only one right time", best == worst)
