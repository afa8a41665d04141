#!/usr/bin/env python3
# The space fills just after the loader has ordered the switch, so the load fails, and the old map
# goes on answering. Passes if it still does once there is room, or the loader had said that it may
# not. CONTROL=1 fills the space before the order.

import base64
import json
import os
import re
import signal
import time

from harness.services import CONTROL, address, grid, judge, load, ok, say, serve, start
from harness.spaces import deploy, must, n, up


def fill(i):
    for size in (20000, 500):
        body = json.dumps([{"id": 1, "b": base64.b64encode(os.urandom(size)).decode()}] * 30)
        for _ in range(2000):
            if n(f"f{i}/tuples/Blob", body, timeout=2)[0] != 200:
                break


def time_of(query=""):
    return ok(0, "/v1/route?from=1&to=2" + query)["time"]


def main():
    up(mb=200)
    old, new = grid("old", 40)[1, 2], grid("new", 40, seed=2)[1, 2]
    load("old.gr", "--partitions", 4)
    serve(0)
    for i in range(4):
        must(
            deploy(
                f"f{i}",
                "record Blob(long id, byte[] b) {}",
                "rules.bag(Blob.class, ids, Blob::id);",
                1,
            )
        )
    cursor = must(n("meridian/tuples/Switch/watch", ""))["cursor"]
    if not CONTROL:
        must(n("meridian/rules/switch%20map/pause", ""))
    loader = start("load.log", "meridian", "load", "--cluster", address(), "--replace", "new.gr")
    for _ in range(20000):
        if "switching" in open("load.log").read():
            break
        time.sleep(0.005)
    if CONTROL:
        loader.send_signal(signal.SIGSTOP)
        for i in range(4):
            fill(i)
        loader.send_signal(signal.SIGCONT)
    if not CONTROL and not must(n(f"meridian/watches/{cursor}?wait_ms=30000"))["tuples"]:
        raise RuntimeError("no order was seen")
    if not CONTROL:
        # The two pauses only give the script time to fill the node.
        loader.send_signal(signal.SIGSTOP)
        for i in range(4):
            fill(i)
        must(n("meridian/rules/switch%20map/resume", ""))
        loader.send_signal(signal.SIGCONT)
    code = loader.wait(200)
    last = open("load.log").read().splitlines()[-1]
    say("the loader ends with", code, last)
    if code == 0:
        raise RuntimeError("the release succeeded")
    time.sleep(10)
    say(n("meridian/await?wait_ms=500", "")[1])
    seen = time_of("&stale=ok")
    say(f"old map {old}, new map {new}; after its end: {seen}")
    if seen != old:
        raise RuntimeError("the switch came before the failure")
    for i in range(4):
        must(n(f"f{i}", method="DELETE"))
    time.sleep(8)
    seen = time_of()
    say("later:", seen)
    return seen != old and not re.search("may (still|yet)|unknown", last)


judge(main)
