"""Each journey is held against a connection scan, under just the reports that its run covers."""

from bisect import bisect_right
from functools import lru_cache

import timetable
from checks.verdict import Highest, Record, Verdict, answered
from loads.transit import CHANGE_SECONDS, CITY, SHIFTS, WITHIN_SECONDS


def check(record: Record) -> list[Verdict]:
    verdict = Verdict("journeys", "a journey is exact for its run, which covers the saved reports")
    # There is one writer, so the record has the messages in their order.
    messages = answered(record["transit.report"])
    runs, states = [message["got"]["run"] for message in messages], [{}]
    for message in messages:
        verdict.require(not message["got"]["rejected"], f"rejected: {message['got']}")
        states.append(({} if message["is_full"] else states[-1]) | message["reports"])
    saved = Highest((message["end"], message["got"]["run"]) for message in messages)
    lines = CITY.lines()

    @lru_cache(8)
    def hops(state: int, shift: int) -> list[tuple]:
        return timetable.connections(lines, states[state], shift)

    for reply in answered(record["transit.journey"]):
        run, journeys = reply["got"]["run"], reply["got"]["journeys"]
        least = 0 if reply["stale"] else saved.before(reply["begin"])
        verdict.require(run >= least, f"{reply['path']} is from run {run}; {least} was saved")
        window = range(reply["leaves"], reply["leaves"] + WITHIN_SECONDS)
        right = [
            timetable.scan(
                hops(bisect_right(runs, run), it), *reply["ends"], window, CHANGE_SECONDS
            )
            for it in possible_shifts(reply, record["transit.release"])
        ]
        got = [[it["changes"], timetable.second_of(it["arrival"])] for it in journeys]
        verdict.require(got in right, f"{reply['path']} in run {run} gave {got}, not {right}")
        legs = [leg for journey in journeys for leg in journey["legs"]]
        verdict.saw("journeys", len(journeys))
        verdict.saw("with changes", sum(it["changes"] > 0 for it in journeys))
        verdict.saw("late rides", sum(leg["arrival"] != leg["planned_arrival"] for leg in legs))
    verdict.saw("messages", len(messages))
    verdict.saw("new editions", max(0, len(record["transit.release"]) - 1))
    return [verdict]


def possible_shifts(reply: dict, releases: list[dict]) -> set[int]:
    ended = [it["shift"] for it in releases if it["end"] < reply["begin"]]
    during = [
        it["shift"] for it in releases if it["begin"] < reply["end"] and it["end"] >= reply["begin"]
    ]
    return set(SHIFTS) if reply["stale"] else {*ended[-1:], *during}
