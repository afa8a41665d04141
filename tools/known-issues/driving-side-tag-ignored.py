#!/usr/bin/env python3
# Every way of a map says driving_side=left, and there is a clockwise mini roundabout. Passes if
# approaches=curb arrives with the place on the left, and the steps say left. CONTROL=1 adds a full
# clockwise roundabout.


from harness.maps import CONTROL, judge, legs, osm, place, say, told, up


def main():
    left = {"driving_side": "left"}
    nodes = {
        1: (0, 0),
        2: (500, 0),
        3: (1000, 0, {"highway": "mini_roundabout", "direction": "clockwise"}),
        4: (1000, 200),
        5: (1000, -200),
    }
    ways = {1: ([1, 2, 3], left), 2: ([4, 3, 5], left)}
    if CONTROL:
        nodes |= {6: (980, 220), 7: (1000, 240), 8: (1020, 220)}
        ways[3] = ([4, 6, 7, 8, 4], {**left, "junction": "roundabout"})
    up(osm("map.osm", nodes, ways))
    (leg,) = legs(place(100, 0), place(700, 10), options="&approaches=unrestricted;curb")
    sides = {step["driving_side"] for step in leg["steps"]}
    say(told(leg), sides, leg["distance"], "m")
    return told(leg)[-1] != "arrive left" or sides != {"left"}


judge(main)
