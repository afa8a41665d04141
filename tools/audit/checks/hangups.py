"""A row that was written well after its earlier caller had hung up must keep its value."""

from checks.operations import within
from checks.verdict import Record, Verdict, sent

FAULTS = {"pause_briefly": "pause", "fill_connections": "queue"}


def check(record: Record) -> list[Verdict]:
    dealt = {fault["name"] for fault in record["fault"]}
    return [left_in(kind, record) for name, kind in FAULTS.items() if name in dealt]


def left_in(kind: str, record: Record) -> Verdict:
    verdict = Verdict(f"left-in-{kind}", f"a change whose caller left in a {kind} undoes nothing")
    for read in record[f"{kind}.dials"]:
        values = {dial["id"]: dial["value"] for dial in read["got"]["tuples"]}
        fault = {"begin": read["since"], "end": read["begin"]}
        for dial in sent(within(fault, record[f"{kind}.overwrite"])):
            found = values.get(dial["id"])
            verdict.require(found == dial["value"], f"{dial} was saved, and ended as {found}")
            verdict.saw("rows written after a hang-up", 1)
    return verdict
