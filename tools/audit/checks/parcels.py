"""Accounts for every parcel, and holds the watches against that account."""

from collections import defaultdict

from checks.verdict import Highest, Verdict, answered, ids, received, scanned, sent
from loads.parcels import LANES, LAPSE_SECONDS


def check(record):
    taken, lapsed = ids(received(record["parcel.take"])), ids(scanned(record["parcel.lapsed"]))
    return [
        takes(record, taken, lapsed),
        nones(record),
        watches(record, taken, lapsed),
        timers(record),
    ]


def takes(record, taken, lapsed):
    verdict = Verdict("take-once", "a saved tuple goes to exactly one taker or rule")
    saved = ids(sent(answered(record["parcel.send"] + record["parcel.probe"])))
    doubtful = ids(sent(e for e in record["parcel.probe"] if e["status"] not in (0, 200)))
    landed = set(doubtful) & set(taken + lapsed)
    verdict.same(saved + list(landed), taken + lapsed, "parcels")
    for take in record["parcel.take"]:
        for parcel in received([take]):
            verdict.require(take["lane"] in (None, parcel["lane"]), f"not a match: {take}")
    verdict.saw("taken", len(taken))
    verdict.saw("consumed by the rule", len(lapsed))
    verdict.saw("takes that were retried", sum(len(e["tries"]) > 1 for e in record["parcel.take"]))
    return verdict


def nones(record):
    verdict = Verdict("take-none", "a take finds nothing only if at some moment nothing matched")
    sought = {
        number: take["begin"] for take in record["parcel.take"] for number in ids(received([take]))
    }
    # A saved parcel is certainly there until its take begins or its timer is due.
    stays = defaultdict(list)
    for write in answered(record["parcel.send"] + record["parcel.probe"]):
        for parcel in write["sent"]:
            until = min(write["begin"] + LAPSE_SECONDS, sought.get(parcel["id"], float("inf")))
            for lane in parcel["lane"], None:
                stays[lane].append((write["end"], until))
    stays = {lane: Highest(times) for lane, times in stays.items()}
    for take in answered(record["parcel.take"]):
        if not take["got"]["tuples"] and take["lane"] in stays:
            missed = stays[take["lane"]].before(take["begin"]) > take["end"]
            verdict.require(not missed, f"a parcel was there throughout {take}")
            verdict.saw("empty takes", 1)
    return verdict


def watches(record, taken, lapsed):
    verdict = Verdict("watch", "a watch gives every arrival once, and a key's in order")
    arrivals = received(record["parcel.watch"])
    verdict.same(taken + lapsed, ids(arrivals), "watched parcels")
    verdict.same(lapsed, ids(received(record["lapsed.watch"])), "watched lapses")
    receipts = ids(received(record["bank.watch"]))
    verdict.same(ids(scanned(record["bank.receipts"])), receipts, "watched receipts")
    last = defaultdict(int)
    for parcel in arrivals:
        if parcel["lane"] < LANES:
            verdict.require(parcel["id"] > last[parcel["lane"]], f"{parcel} came out of order")
            last[parcel["lane"]] = parcel["id"]
    verdict.saw("clients' writes", len(arrivals))
    verdict.saw("rules' outputs", len(receipts) + len(lapsed))
    return verdict


def timers(record):
    verdict = Verdict("timer", "a timer never fires early")
    writes = record["parcel.send"] + record["parcel.probe"]
    begun = {parcel["id"]: write["begin"] for write in writes for parcel in write["sent"]}
    for poll in record["lapsed.watch"]:
        for number in ids(received([poll])):
            age = poll["end"] - begun.get(number, poll["end"])
            verdict.require(age >= LAPSE_SECONDS, f"parcel {number} lapsed within {age:.4f} s")
            verdict.saw("timers", 1)
    return verdict
