#!/usr/bin/env python3
# This release loads a map before `cluster finalize`; $OLD is the bin folder of 0.5.0. A side street
# into which a restriction sends cars is closed. Passes if a car can turn round there once the rules
# are new. CONTROL=1 closes the street only then.

import os

from harness import maps
from harness.maps import CONTROL, PORT, call, judge, load, node, ok, osm, say, serve, start
from harness.topics import until


def main() -> bool:
    nodes = {1: (-200, 0), 2: (0, 0), 3: (200, 0), 4: (0, -100), 5: (0, -200)}
    ways = {1: ([1, 2], {}), 2: ([2, 3], {}), 3: ([2, 4, 5], {})}
    osm("map.osm", nodes, ways, [("only_right_turn", 1, 2, 3)])
    new, maps.BIN = maps.BIN, os.environ["OLD"]
    old_node = node()
    load("map.osm")
    old_node.terminate()
    old_node.wait(60)
    maps.BIN = new
    node()
    load("--replace", "map.osm")
    serve()
    if not CONTROL:
        ok("/v1/traffic", "4,5,closed")
    finalize = start(None, "blackboard", "cluster", "finalize", "--cluster", f"127.0.0.1:{PORT}")
    assert finalize.wait(120) == 0
    until("the rules are new", lambda: (call("/v1/status")[1] or {}).get("takes_feed"))
    ok("/v1/traffic", "4,5,closed")
    route = ok("/v1/route?from=1&to=3&path=true")
    say(route)
    return not route["reachable"]


judge(main)
