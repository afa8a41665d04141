"""An item is written at its next key before it is removed at the last, so it is never missing."""

from itertools import pairwise

from checks.verdict import Highest, Verdict
from loads.movers import ITEMS


def check(record):
    verdict = Verdict("moved", "every scan and backup is a prefix of one history of clients' moves")
    moved = Highest((done["end"], done["step"]) for done in record["item.moved"])
    states = []
    for seen in record["item.scan"] + record["item.backup"]:
        steps, where = [[] for _ in range(ITEMS)], f"the {seen['op']} at {seen['begin']:.3f}"
        for item in sorted(seen["tuples"], key=lambda item: item["step"]):
            steps[item["id"]].append(item["step"])
        wrong = {n: at for n, at in enumerate(steps) if not at or at[1:] not in ([], [at[0] + 1])}
        verdict.require(not wrong, f"{where} has items at these steps: {wrong}")
        if not wrong:
            least = moved.before(seen["begin"])
            verdict.require(min(steps)[0] >= least, f"{where} is older than step {least}: {steps}")
            # This counts each item's writes and removals so far.
            states.append([at[0] + at[-1] for at in steps])
            verdict.saw("that caught a move", any(at[1:] for at in steps))
    for early, late in pairwise(sorted(states, key=sum)):
        ordered = all(a <= b for a, b in zip(early, late))
        verdict.require(ordered, f"neither state comes before the other: {early}, {late}")
    verdict.saw("scans", len(record["item.scan"]))
    verdict.saw("backups", len(record["item.backup"]))
    return [verdict]
