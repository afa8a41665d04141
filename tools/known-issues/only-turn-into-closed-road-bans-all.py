#!/usr/bin/env python3
# An only_right_turn leads into a road that is under construction. Passes if a car can still drive
# on from that junction. CONTROL=1 opens the road.

from harness.maps import CONTROL, judge, ok, osm, say, up


def main() -> bool:
    nodes = {1: (0, -200), 2: (0, 0), 3: (200, 0), 4: (0, 200), 5: (200, 200)}
    ways = {
        1: ([1, 2], {}),
        2: ([2, 3], {} if CONTROL else {"highway": "construction"}),
        3: ([2, 4, 5, 3], {}),
    }
    say(up(osm("map.osm", nodes, ways, [("only_right_turn", 1, 2, 2)])))
    route = ok("/v1/route?from=1&to=4&path=true")
    say(route)
    return not route["reachable"]


judge(main)
