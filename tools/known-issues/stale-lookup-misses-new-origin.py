#!/usr/bin/env python3
# One service takes a new origin, and the cluster stops. Another service, which has seen that run,
# must answer a stale=ok route from it. CONTROL=1 looks the origin up there beforehand.

from pathlib import Path

from harness.services import BIN, CONTROL, call, healthy, judge, load, node, ok, say, serve

ROUTE = "/v1/route?origin=depot&to=7"


def main() -> bool:
    process = node()
    healthy(1)
    load(Path(BIN).parent / "examples/town.osm")
    for service in 0, 1:
        serve(service)
    ok(0, "/v1/origins", "depot,4,")
    ok(1, ROUTE if CONTROL else "/v1/route?from=4&to=7")
    process.kill()
    process.wait()
    ok(1, "/v1/route?from=4&to=7&stale=ok")
    status, reply = call(1, ROUTE + "&stale=ok&wait_ms=3000")
    say(status, reply)
    assert status in (200, 503)
    return status == 503


judge(main)
