#!/usr/bin/env python3
# After a closure, the nearer member of an origin has to cross more zones than the farther one.
# Passes if the route from the origin takes the least of its members' times. CONTROL=1 leaves the
# closure out.


from harness.maps import CONTROL, judge, ok, osm, say, up


def main():
    nodes = {
        1: (0, 0),
        2: (100, 0),
        3: (200, 0),
        4: (300, 0),
        5: (5000, 0),
        6: (150, 60),
        7: (300, 100),
        8: (300, 200),
        9: (300, 300),
    }
    only = {"access": "destination"}
    up(
        osm(
            "map.osm",
            nodes,
            {1: ([1, 2, 3, 4, 5], {}), 2: ([2, 6, 3], only), 3: ([4, 7], only), 4: ([7, 8, 9], {})},
        )
    )
    ok("/v1/origins", "depots,1,\ndepots,5,")
    if not CONTROL:
        ok("/v1/traffic", "2,3,closed")
    each = [ok(f"/v1/route?from={m}&to=9") for m in (1, 5)]
    both = ok("/v1/route?origin=depots&to=9&path=true")
    say("from each member:", each)
    say("from the origin:", both)
    return both["time"] != min(r["time"] for r in each if r["reachable"])


judge(main)
