#!/usr/bin/env python3
# A roundabout of a right-hand country is split into ways at its junctions. All have two nodes but
# one, whose middle node lies 10 cm inside the straight line, as in Utrecht's way 271758510. Passes
# if cars keep right. CONTROL=1 puts that node 10 cm outside.


from harness.maps import CONTROL, judge, legs, osm, place, say, told, up


def main():
    ring = {"junction": "roundabout"}
    nodes = {
        1: (0, 0),
        2: (1000, 0),
        3: (1013, 0.1 * (-1 if CONTROL else 1)),
        4: (1026, 0),
        5: (1026, 26),
        6: (1000, 26),
        7: (1200, 0),
        8: (1026, 200),
        9: (900, 200),
    }
    ways = {
        1: ([1, 2], {}),
        2: ([2, 3, 4], ring),
        3: ([4, 5], ring),
        4: ([5, 6], ring),
        5: ([6, 2], ring),
        6: ([4, 7], {}),
        7: ([5, 8], {}),
        8: ([6, 9], {}),
    }
    up(osm("map.osm", nodes, ways))
    (leg,) = legs(place(100, 0), place(700, -10), options="&approaches=unrestricted;curb")
    sides = {step["driving_side"] for step in leg["steps"]}
    say(told(leg), sides, leg["distance"], "m")
    return told(leg)[-1] != "arrive right" or sides != {"right"}


judge(main)
