"""A row that was written after another change of it had failed must keep its value."""

from checks.verdict import Verdict, answered, scanned, sent


def check(record: dict[str, list[dict]]) -> list[Verdict]:
    verdict = Verdict("unknown-order", "a change that got 503 never applies after a later one")
    values = {dial["id"]: dial["value"] for dial in scanned(record["late.dials"])}
    overwritten = sent(answered(record["late.overwrite"]))
    for dial in overwritten:
        found = values.get(dial["id"])
        verdict.require(found == dial["value"], f"{dial} was saved, and ended as {found}")
    verdict.saw("rows written after a failure", len(overwritten))
    return [verdict]
