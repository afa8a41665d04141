"""Works out the boxes after each run, from the run that each vote was told."""

from collections import Counter

from checks.verdict import Highest, Verdict, ids, sent
from loads.ballots import BOXES


def check(record):
    return [gathered(record), fired(record)]


def gathered(record):
    verdict = Verdict("gathered", "a stage finds all that the lower ones sent it, and that once")
    votes = sorted(record["ballot.vote"], key=lambda vote: vote["got"]["version"])
    sums, after = Counter(), {0: frozenset()}
    for vote in votes:
        (number,) = ids(vote["sent"])
        sums.update({0: number, 1 + number % BOXES: number})
        after[vote["got"]["version"]] = frozenset(sums.items())
    run_of = {state: run for run, state in after.items()}
    known = Highest((vote["end"], vote["got"]["version"]) for vote in votes)
    for scan in record["ballot.scan"]:
        run = run_of.get(frozenset((box["id"], box["sum"]) for box in scan["tuples"]), -1)
        least = known.before(scan["begin"])
        verdict.require(run >= least, f"no run from {least} on ended in {scan}")
        split = [box for box in scan["tuples"] if box["splits"]]
        verdict.require(not split, f"a run's slips came in two parts: {split}")
    verdict.saw("scans", len(record["ballot.scan"]))
    verdict.saw("votes that shared a run", len(votes) - len(after) + 1)
    return verdict


def fired(record):
    verdict = Verdict("fired-count", "a rule's count of tasks is exact through changes of leader")
    votes = len(sent(record["ballot.vote"]))
    for stats in record["ballot.stats"]:
        (count,) = (rule["fired"] for rule in stats["got"]["rules"] if rule["name"] == "cast")
        verdict.require(count == votes, f"{count} tasks are counted for {votes} votes")
        verdict.saw("tasks", votes)
        verdict.saw("later terms", sum(p["term"] - 1 for p in stats["got"]["partitions"]))
    return verdict
