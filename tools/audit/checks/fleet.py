"""Every profile that drives shows the one feed. Times judge this, as each has its own runs."""

from bisect import bisect_left
from collections import defaultdict

from checks.verdict import Record, Verdict, answered
from loads.fleet import shown_weight


def check(record: Record) -> list[Verdict]:
    return [freshness(record), agreement(record)]


def freshness(record: Record) -> Verdict:
    verdict = Verdict("profile-fresh", "a fresh lookup of any profile has every acknowledged row")
    # Each edge has one writer, so the record has its rows in their order.
    rows = defaultdict(list)
    for write in answered(record["fleet.write"]):
        for tail, head, weight in write["rows"]:
            rows[tail, head].append({"begin": write["begin"], "end": write["end"], "is": weight})
    for route in answered(record["fleet.route"]):
        history, weight = rows[tuple(route["edge"])], shown_weight(route)
        saved = bisect_left(history, route["begin"], key=lambda row: row["end"])
        begun = bisect_left(history, route["end"], key=lambda row: row["begin"])
        allowed = [row["is"] for row in history[max(0, saved - 1) : begun]]
        where = f"{route['tries'][-1]['server']}{route['path']} at {route['end']:.3f}"
        verdict.require(weight in allowed, f"{where} shows {weight}, not one of {allowed}")
        verdict.saw(f"routes by {route['profile']}", 1)
        verdict.saw("round a closure", weight == "closed")
    verdict.saw("profiles added under traffic", len(record["fleet.added"]))
    verdict.saw("releases", len(record["fleet.release"]))
    return verdict


def agreement(record: Record) -> Verdict:
    verdict = Verdict("profiles-agree", "overlapping and failed requests leave all profiles alike")
    for final in record["fleet.final"]:
        for what in "weights", "times":
            car = final[what]["car"]
            for profile, found in final[what].items():
                verdict.require(found == car, f"the {profile} has {what} {found}, the car {car}")
                verdict.saw(what, len(found) * (profile != "car"))
        verdict.saw("requests", len(record["fleet.contest"]))
        verdict.saw("that failed", sum(it["status"] != 200 for it in record["fleet.contest"]))
    return verdict
