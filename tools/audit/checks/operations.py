"""What the cluster promises its operator. Only a run that makes its own faults records this."""

import re

from checks.verdict import Verdict, answered

STATUS_SECONDS = 5


def check(record):
    if not record["fault"]:
        return []
    checks = [recovery, minority, two_lost, status, refusals, placements, partial_cuts, departed]
    checks += [detours, five_replicas]
    checks += [full_heap] if any(fault["name"] == "fill_heap" for fault in record["fault"]) else []
    return [each(record) for each in checks]


def recovery(record):
    verdict = Verdict("recovery", "after each fault the cluster becomes healthy by itself")
    for fault in record["fault"]:
        verdict.require(not fault["trouble"], f"{fault['name']}: {fault['trouble']}")
        verdict.saw(fault["name"], 1)
    for fault in record["undealt"]:
        verdict.saw(fault["name"], 0)
    for death in record["death"]:
        verdict.require(False, f"a process stopped by itself: {death}")
    for slip in record["slip"]:
        verdict.require(False, f"a process logged an internal error: {slip}")
    return verdict


def minority(record):
    verdict = Verdict("minority", "with one node lost, writes and runs go on")
    for window in record["one.lost"]:
        for op in "dial.set", "bank.transfer", "road.traffic":
            inside = within(window, record[op])
            verdict.require(inside, f"no {op} succeeded during {window}")
            verdict.saw("writes", len(inside))
    verdict.saw("losses", len(record["one.lost"]))
    return verdict


def partial_cuts(record):
    verdict = Verdict("partial-cut", "while every partition has a majority, writes and runs go on")
    for window in record["partial.cut"]:
        for op in "dial.set", "bank.transfer", "bank.scan", "pot.scan", "road.traffic":
            inside = ended_within(window, record[op])
            verdict.require(inside, f"no {op} succeeded during {window}")
            verdict.saw("calls", len(inside))
        # This tells runs that stood still from scans that hung up before a slow run ended.
        runs = {gift["got"]["version"] for gift in within(window, record["pot.give"])}
        verdict.require(len(runs) > 1, f"no run began during {window}")
        verdict.saw("runs", len(runs))
    return verdict


def detours(record):
    verdict = Verdict("detour", "in a partial cut, every node and service reaches every partition")
    for call in record["detour.node"] + record["detour.service"]:
        verdict.require(call["status"] == 200, f"{call['path']}: {call['tries']}")
    verdict.saw("calls at nodes", len(record["detour.node"]))
    verdict.saw("at services", len(record["detour.service"]))
    return verdict


def five_replicas(record):
    verdict = Verdict("five-replicas", "a space with five replicas outlives any two nodes")
    for window in record["two.of.five"]:
        verdict.require({len(set(g)) for g in window["groups"]} == {5}, f"not five: {window}")
        for op in "ballot.vote", "ballot.scan":
            inside = ended_within(window, record[op])
            verdict.require(inside, f"no {op} succeeded during {window}")
            verdict.saw("calls", len(inside))
    return verdict


def departed(record):
    verdict = Verdict("departed", "a drained node returns as a new one, and a removed one leaves")
    for seen in record["returned"]:
        verdict.require(len({*seen["ids"]}) == len(seen["ids"]), f"an id was used again: {seen}")
        verdict.saw("drained", 1)
    for seen in record["removed.returned"]:
        verdict.require(seen["exit"] == 0, f"it did not leave: {seen}")
        verdict.saw("removed", 1)
    return verdict


def status(record):
    verdict = Verdict("status", "without a majority, cluster status says so within 5 s")
    for asked in record["status"]:
        verdict.require(asked["seconds"] <= STATUS_SECONDS, f"too slow: {asked}")
        verdict.require(asked["healthy"] is False, f"not reported as unhealthy: {asked}")
    verdict.saw("answers", len(record["status"]))
    return verdict


def two_lost(record):
    verdict = Verdict("two-lost", "a partition names the nodes that it lacks, and others go on")
    for write in record["two.write"]:
        said = write["got"].get("message", "") if write["status"] == 503 else ""
        named = {int(number) for number in re.findall(r"\d+", said.partition("node")[2])}
        verdict.require(named >= set(write["nodes"]), f"no refusal that names the nodes: {write}")
        verdict.saw("refusals", 1)
    for window in record["two.lost"]:
        inside = within(window, record["parcel.probe"])
        verdict.require(inside or not window["spared"], f"no write succeeded during {window}")
        verdict.saw("writes elsewhere", len(inside))
    return verdict


def refusals(record):
    verdict = Verdict("unsafe-step", "can-stop and remove refuse a step that would cost a majority")
    for asked in record["unsafe"]:
        verdict.require(asked["exit"] > 0, f"not refused: {asked}")
        verdict.saw(asked["words"][0], 1)
    return verdict


def placements(record):
    verdict = Verdict("placement", "replicas leave a dead or drained node, and go to a new one")
    for seen in record["placement"]:
        holds = any(seen["node"] in group for group in seen["groups"])
        verdict.require(holds == seen["holds"], f"the replicas did not move: {seen}")
        verdict.require({len(set(g)) for g in seen["groups"]} == {3}, f"not three each: {seen}")
        verdict.saw("nodes filled" if seen["holds"] else "nodes emptied", 1)
    return verdict


def full_heap(record):
    verdict = Verdict("full-heap", "a full heap refuses writes, and loses none that it took")
    for filled in record["heap.full"]:
        verdict.require((filled["got"] or {}).get("error") == "full", f"no refusal: {filled}")
        verdict.require(filled["count"] >= filled["saved"], f"rows were lost: {filled}")
        verdict.saw("rows saved", filled["saved"])
    return verdict


def within(window, calls):
    return ended_within(window, answered(calls))


def ended_within(window, events):
    return [e for e in events if window["begin"] < e["begin"] and e["end"] < window["end"]]
