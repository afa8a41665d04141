#!/usr/bin/env python3
# A regional service of 0.5.0, whose bin folder is $OLD, is shut out by `cluster finalize`. Once it
# can no longer serve, its /ready must say so, and the other service must not list it as up.
# CONTROL=1 leaves the upgrade unfinalized, and the service must then go on serving.

import os
import time

from harness import services
from harness.services import (
    CONTROL,
    address,
    call,
    command,
    grid,
    judge,
    load,
    node,
    ok,
    say,
    serve,
)

OLD_SERVICE, NEW_SERVICE = 0, 1


def is_listed_as_up() -> bool:
    region = next(it for it in ok(NEW_SERVICE, "/v1/regions")["regions"] if it["region"] == 1)
    return any(it["up"] for it in region["services"])


def statuses_of_work() -> set[int]:
    lookup = call(OLD_SERVICE, "/v1/route?from=1&to=2")
    update = call(OLD_SERVICE, "/v1/traffic", "1,2,7000\n")
    say("a lookup gets", lookup, "and an update", update)
    return {lookup[0], update[0]}


def main() -> bool:
    new, services.BIN = services.BIN, os.environ["OLD"]
    old_node = node()
    grid("map", 60)
    load("map.gr", "--partitions", 2)
    old_node.terminate()
    old_node.wait(60)
    services.BIN = new
    node(again=True)
    serve(NEW_SERVICE, "--region", "2/2")
    services.BIN = os.environ["OLD"]
    serve(OLD_SERVICE, "--region", "1/2")
    services.BIN = new
    assert any(time.sleep(1) or is_listed_as_up() for _ in range(60)), "the services did not meet"
    assert statuses_of_work() == {200}

    if not CONTROL:
        words = ["--shut-out-old-clients", "--cluster", address()]
        command("blackboard", "cluster", "finalize", *words)
    time.sleep(30)
    serves = statuses_of_work() == {200}
    ready, listed = call(OLD_SERVICE, "/ready"), is_listed_as_up()
    say("/ready gets", ready, "and it is listed as", "up" if listed else "down")
    return not serves and (ready[0] == 200 or listed)


judge(main)
