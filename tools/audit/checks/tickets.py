"""In a space with runs, a take gets just what the writes before it have left."""

from checks.verdict import Verdict


def check(record):
    fresh = Verdict("run-take", "in runs, a take sees every write and removal before it")
    for played in record["ticket.round"]:
        fresh.require(is_whole(played), f"{played}")
        fresh.saw("takes that found something" if played["due"] else "after a removal", 1)

    left = Verdict("hang-up", "in runs, a take whose caller has hung up consumes nothing")
    faults = record["fault"] + record["disturbance"] + record["outage"]
    unheard = 0
    for played in record["ticket.left"]:
        # The promise is for a caller who is known to have left, and a fault can hide that.
        hidden = any(f["begin"] < played["end"] and played["begin"] < f["end"] for f in faults)
        left.require(hidden or is_whole(played), f"{played}")
        once = len({ticket["id"] for ticket in played["taken"]}) == len(played["taken"])
        left.require(once and all(t in played["due"] for t in played["taken"]), f"{played}")
        left.saw("rounds between faults", not hidden)
        unheard += hidden and not is_whole(played)
    left.note("rounds in all", len(record["ticket.left"]))
    left.note("in which a fault hid the hang-up", unheard)
    return [fresh, left]


def is_whole(played):
    return sorted(played["taken"], key=lambda item: item["id"]) == played["due"]
