#!/usr/bin/env python3
# Each shortcut has a limit in imperial units that the car exceeds. Passes if none is driven, or the
# loader names one that is. CONTROL=1 spells the same limits in the usual way.


from harness.maps import CONTROL, judge, ok, osm, say, up


def main():
    limits = (
        [("maxheight", "6'0&quot;"), ("maxheight", "6 ft"), ("maxweight", "3000 lbs")]
        if CONTROL
        else [("maxheight", "6'0''"), ("maxheight", "6 ft 0 in"), ("maxweight", "3000 lb")]
    )
    nodes, ways = {}, {}
    for i in range(4):
        nodes[10 + i], nodes[20 + i] = (500 * i, 0), (500 * i, 100)
    ways[1] = ([13, 12, 11, 10, 20, 21, 22, 23], {})
    for i, limit in enumerate(limits, 1):
        ways[100 + i] = ([10 + i, 20 + i], dict([limit]))
    said = up(osm("map.osm", nodes, ways))
    say(said)
    driven = [
        i
        for i in (1, 2, 3)
        if len(ok(f"/v1/route?from={10 + i}&to={20 + i}&path=true")["path"]) == 2
    ]
    say("driven through:", [limits[i - 1] for i in driven])
    return driven and not any(f"way {100 + i}" in said for i in driven)


judge(main)
