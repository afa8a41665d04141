"""A space that is being restored is either missing or whole."""

from checks.verdict import Verdict, answered
from loads.restores import ROWS


def check(record):
    verdict = Verdict("restore-whole", "no client sees a space that is only partly restored")
    counts = answered(record["shelf.count"])
    for count in counts:
        verdict.require(count["got"]["count"] == ROWS, f"not {ROWS} rows: {count}")
    verdict.saw("counts", len(counts))
    verdict.saw("that found no space", sum(e["status"] == 404 for e in record["shelf.count"]))
    verdict.saw("restores", sum(done["exit"] == 0 for done in record["shelf.restore"]))
    verdict.note("killed or failed", sum(done["exit"] != 0 for done in record["shelf.restore"]))
    return [verdict]
