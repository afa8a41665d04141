"""Works out the pots after each run, from the run that each gift was told."""

from collections import Counter

from checks.verdict import Highest, Verdict, ids, scanned, sent
from loads.pots import POTS


def check(record):
    gifts = sorted(record["pot.give"], key=lambda gift: gift["got"]["version"])
    sums, after = Counter(), {0: frozenset()}
    for event in gifts:
        pour(event["sent"], sums)
        after[event["got"]["version"]] = frozenset(sums.items())
    return [runs(record, gifts, after), stages(record, gifts, after), backups(record, gifts)]


def pour(gifts, sums):
    for gift in gifts:
        for hops in range(gift["hops"] + 1):
            sums[(gift["id"] + hops) % POTS] += gift["id"]
    return sums


def runs(record, gifts, after):
    verdict = Verdict("runs", "a read sees a finished run, with every write acknowledged before it")
    run_of = {state: run for run, state in after.items()}
    known = Highest((gift["end"], gift["got"]["version"]) for gift in gifts)
    for scan in record["pot.scan"]:
        run = run_of.get(frozenset((pot["id"], pot["sum"]) for pot in scan["tuples"]))
        least = known.before(scan["begin"])
        verdict.require(run is not None, f"no run ended in {scan}")
        verdict.require(run is None or run >= least, f"{scan} is of run {run}, before {least}")
    verdict.saw("scans", len(record["pot.scan"]))
    verdict.saw("runs", len(after) - 1)
    return verdict


def stages(record, gifts, after):
    verdict = Verdict("stages", "a stage opens only when the lower ones are quiet everywhere")
    seen = [(sight["id"], sight["sum"]) for sight in scanned(record["pot.sights"])]
    true = [(g["sent"][0]["id"], dict(after[g["got"]["version"]]).get(0, 0)) for g in gifts]
    verdict.same(true, seen, "sights of pot 0")
    verdict.saw("tasks of a later stage", len(seen))
    verdict.saw("that shared a run", len(gifts) - len(after) + 1)
    return verdict


def backups(record, gifts):
    verdict = Verdict("backup-runs", "a backup of a space with runs keeps the writes that waited")
    for taken in record["pots.restored"]:
        done = ids(scanned(record["copy.sights"]))
        kept = {*done, *ids(sent(gift for gift in gifts if gift["end"] < taken["begin"]))}
        verdict.same(kept, done, "restored gifts")
        sums = pour([gift for gift in sent(gifts) if gift["id"] in kept], Counter())
        found = [(pot["id"], pot["sum"]) for pot in scanned(record["copy.pots"])]
        verdict.same(sums.items(), found, "restored pots")
        verdict.saw("gifts in the restored copy", len(done))
    return verdict
