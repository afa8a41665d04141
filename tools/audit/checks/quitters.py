"""A take that is given up either hands its tuple over, or leaves it as it was."""

from checks.tickets import is_in_a_fault
from checks.verdict import Verdict, ids, scanned
from loads.quitters import COUNT


def check(record):
    verdict = Verdict("given-up", "a cancelled or interrupted take's tuple is back as it was")
    errands(record, verdict)
    tallies(record, verdict)
    for op, place in ("quit.errand", "at a bag"), ("quit.tally", "at a table"):
        for played in record[op]:
            calm = len(left_by(played)) * (not is_in_a_fault(record, played))
            verdict.saw("takes", len(played["ids"]))
            verdict.saw("that got their tuple", len(played["got"]))
            verdict.saw(f"given up between faults {place}", calm)
            verdict.saw(f"by {played['how']}", calm)
    return [verdict]


def left_by(played):
    return [number for number in played["ids"] if number not in played["got"]]


def errands(record, verdict):
    """After a long silence a tuple may return late, so in a fault it must only be somewhere."""
    written, ends = [], ids(scanned(record["quit.errands"]))
    for played in record["quit.errand"]:
        written += played["ids"]
        ends += played["got"] + played["leased"]
        if not is_in_a_fault(record, played):
            verdict.require(sorted(played["read"]) == left_by(played), f"misread: {played}")
            verdict.require(set(played["deliveries"]) <= {2}, f"not as it was: {played}")
    verdict.same(written, ends, "errands")


def tallies(record, verdict):
    """A row that returns late yields to one that has been written since."""
    counts = {tally["id"]: tally["count"] for tally in scanned(record["quit.tallies"])}
    for played in record["quit.tally"]:
        untaken = [COUNT + 1, 1] if is_in_a_fault(record, played) else [COUNT + 1]
        for number in played["ids"]:
            count, due = counts.get(number), [1] if number in played["got"] else untaken
            verdict.require(count in due, f"row {number} holds {count}, not {due}: {played}")
