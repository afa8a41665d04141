#!/usr/bin/env python3
# In a space with doors, a weight is saved through a service, and after its reply a Change that
# closes the same edge is written at a node. Passes if that write is refused, or the edge ends up
# closed in all of 50 rounds. CONTROL=1 closes the edge through the service.

import json
import threading
import time

from harness.services import (
    CONTROL,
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
    traffic,
)


def main():
    grid("g", 10)
    node(0)
    load("g.gr", "--partitions", 16)
    serve(0)
    name = names()
    undone = 0

    def feed():
        for i in range(3000):
            call(0, "/v1/traffic", f"50,49,{100 + i}")
            time.sleep(0.02)

    threading.Thread(target=feed, daemon=True).start()
    for i in range(50):
        time.sleep(0.4)
        ok(0, "/v1/traffic", f"1,2,{500 + i}")
        if CONTROL:
            ok(0, "/v1/traffic", "1,2,closed")
        else:
            status, reply = call(
                -39,
                "/v1/spaces/meridian/tuples/Change",
                json.dumps([change(name[1] >> 22, [name[1]], [name[2]], [-1])]),
            )
            if status in (400, 403):
                say("refused:", reply)
                return False
            if status != 200:
                raise RuntimeError(f"{status} {reply}")
        undone += traffic(0)[1, 2] != "closed"
    say("the older weight won in", undone, "of 50 rounds")
    return undone > 0


judge(main)
