#!/usr/bin/env python3
# Asks for the line of a route whose ends both snap to one node. Passes if it has at least two
# points. CONTROL=1 ends the route at the next node.

from harness.maps import CONTROL, judge, ok, osm, say, up


def main() -> bool:
    up(osm("map.osm", {1: (0, 0), 2: (1000, 0), 3: (1000, 500)}, {1: ([1, 2, 3], {})}))
    route = ok(f"/v1/route?from=2&to={3 if CONTROL else 2}&geometry=true")
    say(route)
    return len(route["geometry"]) < 2


judge(main)
