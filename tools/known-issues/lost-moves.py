#!/usr/bin/env python3
# An accepted loss of the control group also loses a partition's moves. CONTROL=1 leaves the trigger
# out.

import time

from harness.nodes import (
    CONTROL,
    Node,
    addresses,
    call,
    command,
    deploy,
    healthy,
    join,
    need,
    report,
    rows,
    run,
    say,
    status,
    until,
    write,
)

LONG = ("--rebuild-after", 900)


def operate(*words, timeout):
    code, said = command(
        "cluster", words[0], "--cluster", addresses(*range(6)), *words[1:], timeout=timeout
    )
    say(*words, "->", code, " | ".join(said.splitlines()[-3:]))
    return code


def main():
    def start(i):
        n[i] = Node("n%d" % i, i - 1, "--id", i, *join(6), *LONG)

    def where():
        return sorted(status(0)["spaces"][0]["partitions"][0]["replicas"])

    n = {1: Node("n1", 0, "--create", *LONG)}
    for batch in ((2, 3), (4, 5, 6)):
        for i in batch:
            start(i)
        need(healthy(0, len(n)), "not healthy")
        time.sleep(3)
    for space in "as":
        deploy(0, space=space, options=("--partitions", 1))
    need(call(0, "DELETE", "/v1/spaces/a", timeout=40)[0] in (200, 204), "drop")
    need(where() == [4, 5, 6], "placed elsewhere")
    need(write(0, range(100)), "write")
    time.sleep(2)
    n[3].kill()
    if CONTROL:
        n[5].kill()
        n[6].kill()
    else:
        need(operate("drain", 5, 6, timeout=90) == 0 and where() == [1, 2, 4], "drain")
    say(
        "node 3 is down; the partition is on",
        where(),
        "; nodes 1 and 2 are lost, and node 4 is down for a while",
    )
    time.sleep(1)
    for i in (1, 2, 4):
        n[i].kill()
    start(3)
    time.sleep(3)
    operate("remove", 1, 2, "--accept-data-loss", timeout=15)
    need(
        until(lambda: [each["id"] for each in status(2).get("nodes", [])] == [3, 4, 5, 6], 30),
        "nodes 1 and 2 have not left",
    )
    start(4)
    time.sleep(6)
    operate("remove", 5, 6, "--accept-data-loss", timeout=30)
    found = rows(2)
    if found is None:
        operate("accept-data-loss", timeout=20)
        found = until(lambda: rows(2), 10)
    say(report(2))
    need(n[3].alive() and n[4].alive(), "a survivor has stopped")
    say("the partition still waits" if found is None else "%d rows" % len(found))
    return found is not None


run(main)
