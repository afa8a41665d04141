"""Works out each round's counters, which must be complete as soon as it is called finished."""

from collections import Counter

from checks.verdict import Verdict, answered


def check(record):
    finish = Verdict("finish", "a space is called finished only when every task has run")
    failure = Verdict("failed-task", "a task that throws changes nothing, and is counted")
    sums, poisoned = Counter(), 0
    for number, played in enumerate(record["relay.round"], 1):
        for token in played["tokens"]:
            poisoned += token["hops"] < 0
            seed = token["seed"]
            for _ in range(token["hops"] + 1):
                sums[0 if seed % 4 == 0 else seed % 61] += seed
                seed = seed * 48271 % 2147483647
            finish.saw("tasks", max(0, token["hops"] + 1))
        found = [(counter["id"], counter["sum"]) for counter in played["counters"]]
        finish.same(sums.items(), found, f"counters of round {number}")
        counted = played["failed"]
        failure.require(counted == poisoned, f"round {number}: {counted} failed, not {poisoned}")
        if any(token["hops"] < 0 for token in played["tokens"]):
            failure.same(sums.items(), found, f"counters of round {number}")
    finish.saw("rounds", len(record["relay.round"]))
    unfinished = [e for e in answered(record["relay.await"]) if not e["got"]["finished"]]
    finish.saw("answers of 'not yet'", len(unfinished))
    for event in unfinished:
        finish.require(event["got"].get("reason"), f"'not yet' without a reason: {event}")
    failure.saw("tasks that threw", poisoned)
    return [finish, failure]
