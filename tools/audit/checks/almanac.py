"""Each row moves to its bag once, and not before its time."""

from checks.verdict import Verdict, ids, sent
from loads.almanac import AGE_SECONDS, seconds_of


def check(record):
    verdict = Verdict("row-expiry", "a row that expires moves to its bag once, and never early")
    due = {it["id"]: seconds_of(it) + AGE_SECONDS for it in sent(record["almanac.enter"])}
    for look in record["almanac.gone"]:
        early = [it for it in look["ids"] if due.get(it, 0) > look["clock"]]
        verdict.require(not early, f"rows {early} had gone before their time")
    for last, left in zip(record["almanac.gone"][-1:], record["almanac.left"][-1:]):
        verdict.same(list(due), last["ids"] + ids(left["tuples"]), "rows in the table or the bag")
        verdict.saw("rows that expired", len(last["ids"]))
        verdict.saw("that stayed", len(left["tuples"]))
    return [verdict]
