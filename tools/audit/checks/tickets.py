"""In a space with runs, a take gets just what the writes before it have left."""

from checks.verdict import Record, Verdict, ids


def check(record):
    fresh = Verdict("run-take", "in runs, a take sees every write and removal before it")
    for played in record["ticket.round"]:
        fresh.require(is_whole(played), f"{played}")
        fresh.saw("takes that found something" if played["due"] else "after a removal", 1)

    left = Verdict("hang-up", "in runs, a take whose caller has hung up consumes nothing")
    unheard = 0
    for played in record["ticket.left"]:
        hidden = is_in_a_fault(record, played)
        left.require(hidden or is_whole(played), f"{played}")
        once = len({ticket["id"] for ticket in played["taken"]}) == len(played["taken"])
        left.require(once and all(t in played["due"] for t in played["taken"]), f"{played}")
        left.saw("rounds between faults", not hidden)
        unheard += hidden and not is_whole(played)
    left.note("rounds in all", len(record["ticket.left"]))
    left.note("in which a fault hid the hang-up", unheard)
    return [fresh, left, silent(record), exited(record)]


def silent(record):
    verdict = Verdict("silent-taker", "a take gets nothing while its client is silent")
    unheard = 0
    for played in record["silent.round"]:
        ends = played["taken"] + [played["woke"]] + played["rest"]
        verdict.require(is_whole(played | {"taken": ends}), f"lost or doubled: {played}")
        hidden, stayed = is_in_a_fault(record, played), played["taken"] == played["due"][:1]
        verdict.require(hidden or stayed, f"{played}")
        verdict.saw(f"rounds between faults in {played['space']}", not hidden)
        unheard += not stayed
    verdict.note("rounds in all", len(record["silent.round"]))
    verdict.note("in which a fault hid the silence", unheard)
    return verdict


def exited(record: Record) -> Verdict:
    verdict = Verdict("exited-taker", "a taker that was killed gets no tuple that is written later")
    for played in record["leaver.round"]:
        killed = f"tickets after the kill at {played['begin']:.3f}"
        verdict.same(ids(played["due"]), ids(played["taken"]), killed)
        verdict.saw("takers killed", played["took"])
        verdict.saw("of them in a fault", is_in_a_fault(record, played))
        verdict.saw("their waiting takes", len(played["due"]))
    return verdict


def is_in_a_fault(record, played):
    """A node can only act on what it has heard, and a fault can delay that."""
    faults = record["fault"] + record["disturbance"] + record["outage"]
    return any(f["begin"] < played["end"] and played["begin"] < f["end"] for f in faults)


def is_whole(played):
    return sorted(played["taken"], key=lambda item: item["id"]) == played["due"]
