#!/usr/bin/env python3
# Before `cluster finalize`, a loader orders its switch and dies. A malformed Change, which stands
# for any failed task, parks an old cell, and a confirmed closure waits behind it. Passes if, after
# a retry, the edge is closed or lookups are still refused. $OLD is the bin folder of 0.5.0.
# CONTROL=1 begins with this release.

import os
from pathlib import Path

from harness import services
from harness.services import (
    BIN,
    CONTROL,
    address,
    at_node,
    call,
    change,
    grid,
    judge,
    load,
    names,
    node,
    ok,
    say,
    serve,
    start,
)
from harness.topics import until

# Pausing it stretches the last runs before the switch, which take milliseconds on so small a map.
NOTICE = "/rules/await%20end%20of%20notice/"
ROUTE = "/v1/route?from=1&to=2&path=true"


def retired() -> list[dict]:
    return at_node("/tuples/Releases")["tuples"][0]["retired"]


def main() -> bool:
    grid("g", 10)
    if not CONTROL:
        services.BIN = os.environ["OLD"]
    first = node()
    load("g.gr", "--partitions", 4)
    first.terminate()
    first.wait(60)
    services.BIN = BIN
    node(again=True)
    serve(0)
    cell = names()[1] >> 22
    at_node(NOTICE + "pause", "")
    loader = start("load.log", "meridian", "load", "--cluster", address(), "--replace", "g.gr")
    until("the loader switches", lambda: "switching" in Path("load.log").read_text())
    until("the switch is ordered", lambda: call(0, ROUTE + "&wait_ms=4000")[0] == 503)
    loader.kill()
    at_node("/tuples/Change", [change(cell, [], [], [5])])
    saved = ok(0, "/v1/traffic", "1,2,closed")
    at_node(NOTICE + "resume", "")
    until("the old map is retired", retired)
    assert saved["runs"][0] <= retired()[0]["lastRun"], "the closure came after the switch"
    until("a task is parked", lambda: ok(0, "/v1/status")["failed_tasks"])
    at_node("/parked/all/retry", "")
    status, reply = call(0, ROUTE)
    say("after the retry:", status, reply)
    assert status in (200, 503)
    return status == 200 and reply["path"] == [1, 2]


judge(main)
