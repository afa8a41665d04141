#!/usr/bin/env python3
# A one-way street is closed, and traffic adds its other direction. Passes unless a reply is both
# reachable and closed. CONTROL=1 adds nothing.


from harness.maps import CONTROL, judge, ok, osm, place, say, up


def main():
    nodes = {1: (0, 0), 2: (100, 0), 3: (600, 0), 4: (700, 0), 5: (700, 500), 6: (0, 500)}
    up(
        osm(
            "map.osm",
            nodes,
            {1: ([1, 2], {}), 2: ([2, 3], {"oneway": "yes"}), 3: ([3, 4, 5, 6, 1], {})},
        )
    )
    ok("/v1/traffic?add=true", "2,3,closed" + ("" if CONTROL else "\n3,2,50000"))
    route = ok(f"/v1/route?from=4&to={place(300, 0)}")
    say(route)
    return route["reachable"] and route["to_snap"].get("closed", False)


judge(main)
