#!/usr/bin/env python3
# One node is down while an origin is defined, and the service sees that run. The other two nodes
# die, and the first returns. Passes if a stale=ok route from that origin gets its answer, or 503,
# within 10 s. CONTROL=1 keeps the first node up while the origin is defined.

import time

from harness.services import (
    CONTROL,
    address,
    call,
    grid,
    healthy,
    judge,
    load,
    node,
    ok,
    say,
    serve,
)


def main():
    grid("g", 20)
    N = [node(0)]
    time.sleep(2)
    N += [node(i, join=0) for i in (1, 2)]
    everyone = ",".join(map(address, range(3)))
    healthy(3)
    load("g.gr", "--partitions", 4)
    serve(0, cluster=everyone)
    healthy(3)
    if not CONTROL:
        N[2].terminate()
        N[2].wait()
    run = ok(0, "/v1/origins", "depot,1,")["run"]
    ok(0, f"/v1/route?from=1&to=400&stale=ok&min_run={run}")
    time.sleep(2)
    for n in N[:2]:
        n.kill()
    if not CONTROL:
        node(2, join=0)
    time.sleep(8)
    say("between vertices:", ok(0, "/v1/route?from=1&to=400&stale=ok", timeout=10))
    status, reply = call(0, "/v1/route?origin=depot&to=400&stale=ok&wait_ms=1000", timeout=10)
    say("from the origin:", status or "no reply in 10 s", reply)
    return status not in (200, 503)


judge(main)
