#!/usr/bin/env python3
# A feed reports 25 km/h on a residential street, which is also the map's speed there. Passes if
# datasources is 1. CONTROL=1 reports 24 km/h.


from harness.maps import CONTROL, judge, legs, ok, osm, place, say, up


def main():
    up(osm("map.osm", {1: (0, 0), 2: (100, 0), 3: (200, 0)}, {1: ([1, 2, 3], {})}))
    if ok("/v1/speeds", "1,2,24" if CONTROL else "1,2,25")["rejected"]:
        raise RuntimeError("the speed was rejected")
    sources = legs(place(10, 0), place(190, 0))[0]["annotation"]["datasources"]
    say("datasources", sources)
    return sources != [1, 0]


judge(main)
