#!/usr/bin/env python3
# A space that has had a release moves to tiers, as the upgrade's last step says. Then origins are
# defined, with idempotency keys. Passes if routes are still answered. CONTROL=1 leaves the keys
# out.


from harness.services import CONTROL, call, grid, judge, load, ok, say, serve
from harness.spaces import must, n, up


def main():
    up(mb=400)
    grid("g", 4)
    load("g.gr", "--no-tiers", "--partitions", 12)
    load("g.gr", "--replace")
    load("g.gr", "--replace", "--tiers")
    serve(0)
    for name in ("depots", "hospitals", "schools", *"abcdefghi"):
        ok(0, "/v1/origins", f"{name},1,30000", key=None if CONTROL else name)
    for task in (
        must(n("meridian/await", ""))["failed_tasks"] and must(n("meridian/parked"))["tasks"] or []
    ):
        say("parked:", task["rule"], task["error"])
    status, reply = call(0, "/v1/route?from=1&to=2")
    say("a route:", status, reply)
    if status == 0:
        raise RuntimeError("no reply")
    if status != 200:
        for remedy in ("retry", "discard"):
            say(
                n("meridian/parked/all/" + remedy, "")[1],
                "then a route:",
                call(0, "/v1/route?from=1&to=2")[0],
            )
    return status != 200


judge(main)
