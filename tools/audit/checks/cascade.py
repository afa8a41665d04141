"""Works out the basins after each run, from the run that each drop was told."""

from collections import Counter

from checks.verdict import Highest, Verdict, sent
from loads.cascade import TIERS, WIDTH


def check(record):
    verdict = Verdict("tiers", "though runs overlap, a read shows all tiers after one fresh run")
    writes = sorted(record["cascade.write"], key=lambda write: write["got"]["version"])
    sums, after = Counter(), {0: frozenset()}
    for write in writes:
        after[write["got"]["version"]] = frozenset(pour(write["sent"], sums).items())
    run_of = {state: run for run, state in after.items()}
    scans = [(scan, run_of.get(frozenset(basins(scan).items()))) for scan in record["cascade.scan"]]
    known = [(write["end"], write["got"]["version"]) for write in writes]
    known = Highest(known + [(scan["end"], run or 0) for scan, run in scans])
    for scan, run in scans:
        least = known.before(scan["begin"])
        verdict.require(run is not None, f"no run ended in {scan}")
        verdict.require(run is None or run >= least, f"{scan} is of run {run}, before {least}")
    verdict.saw("reads", len(scans))
    verdict.saw("runs", len(after) - 1)
    for taken, copy in zip(record["cascade.restored"], record["copy.basins"]):
        least = pour(sent(write for write in writes if write["end"] < taken["begin"]), Counter())
        verdict.require(least <= basins(copy) <= sums, f"drops were lost or doubled in {copy}")
        verdict.saw("restored copies", 1)
    return [verdict]


def pour(drops, sums):
    for drop in drops:
        for step in range(drop["step"], 2 * TIERS):
            sums[step // 2 * WIDTH + (drop["id"] + 3 * step) % WIDTH] += drop["id"]
    return sums


def basins(scan):
    return Counter({basin["id"]: basin["sum"] for basin in scan["tuples"] if basin["sum"]})
