#!/usr/bin/env python3
# flake8: noqa: E741
# A side street meets an unsplit one-way street that runs to the right, and a relation says
# no_left_turn. Passes if the car may turn right. CONTROL=1 makes the street two-way, with the same
# relation.


from harness.maps import CONTROL, judge, ok, osm, say, up


def main():
    nodes = {
        1: (0, -200),
        2: (0, 0),
        3: (-200, 0),
        4: (200, 0),
        5: (200, -1000),
        6: (-200, -1000),
        7: (0, -1000),
    }
    ways = {
        1: ([7, 1, 2], {}),
        2: ([3, 2, 4], {"oneway": "no" if CONTROL else "yes"}),
        3: ([4, 5, 7, 6, 3], {}),
    }
    said = up(osm("map.osm", nodes, ways, [("no_left_turn", 1, 2, 2)]))
    route = ok("/v1/route?from=1&to=4&path=true")
    say([l for l in said.splitlines() if "Left out" in l], route)
    return route.get("path") != [1, 2, 4]


judge(main)
