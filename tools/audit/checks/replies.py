"""What holds for the calls of every workload: retries, errors, and getting an answer in the end."""

import re

from checks.verdict import Verdict
from clients import WORKLOADS

REUSES = "repeat", "dial.clash"
# A stack trace, or the product's guard against a call from the wrong thread.
SLIP = re.compile(r"^\tat |may do this")


def check(record):
    calls = [event for events in record.values() for event in events if "tries" in event]
    return [repeats(record, calls), errors(calls), progress(record, calls)]


def repeats(record, calls):
    verdict = Verdict("same-key", "a call repeated under its key, anywhere, gets the first reply")
    firsts = {call["key"]: call for call in calls if call.get("key") and call["op"] not in REUSES}
    for repeat in record["repeat"]:
        first = firsts[repeat["key"]]
        difference = (
            f"{first['path']} got {first['got']}, and {repeat['got']} at {repeat['end']:.3f}"
        )
        verdict.require(repeat["got"] == first["got"], difference)
    verdict.saw("repeats after success", len(record["repeat"]))
    ages = [repeat["end"] - firsts[repeat["key"]]["begin"] for repeat in record["repeat"]]
    verdict.saw("seconds until the latest", int(max(ages, default=0)))
    for clash in record["dial.clash"]:
        verdict.require(clash["status"] == 400, f"another call under a used key passed: {clash}")
    verdict.saw("other calls under a used key", len(record["dial.clash"]))
    doubted = [c for c in firsts.values() if any(t["status"] != 0 for t in c["tries"][:-1])]
    verdict.saw("retries after doubt", len(doubted))
    return verdict


def errors(calls):
    verdict = Verdict("errors", "an error has a code and a message; a fault causes only 429 or 503")
    for call in calls:
        for tried in call["tries"]:
            if tried["status"] in (None, 0, 200) or call["op"] == "ready":
                continue
            body, where = tried["error"], f"{call['path'][:80]}: {tried}"
            verdict.require(tried["status"] in (429, 503, *call["answers"]), where)
            shaped = isinstance(body, dict) and body.get("error") and body.get("message")
            verdict.require(shaped, f"no code and message in {where}")
            verdict.require(not SLIP.search(str(body)), f"an internal error in {where}")
            verdict.saw("error replies", 1)
    return verdict


def progress(record, calls):
    verdict = Verdict("progress", "every call is answered in the end, and every task runs")
    for stuck in record["stuck"]:
        verdict.require(False, f"{stuck['workload']}: {stuck['why']}")
    finished = [event["workload"] for event in record["finished"]]
    verdict.same([kind.__name__ for kind in WORKLOADS], finished, "finished workloads")
    verdict.saw("calls", len(calls))
    return verdict
