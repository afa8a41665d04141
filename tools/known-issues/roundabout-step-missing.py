#!/usr/bin/env python3
# A car enters a roundabout and leaves by an exit that shares the entry's node, and another passes
# two exits at one node. Passes if both are told of the roundabout and the right exit. CONTROL=1
# gives each road a node of its own.

import math

from harness.maps import CONTROL, judge, legs, osm, place, say, told, up


def main():
    ring = {
        i + 1: (20 * math.sin(i * math.pi / 4), -20 * math.cos(i * math.pi / 4)) for i in range(8)
    }
    nodes = {**ring, 11: (-30, -200), 12: (150, -150), 13: (200, -30), 14: (200, 80), 15: (0, 200)}
    at = {11: 1, 12: 2, 13: 3, 14: 4, 15: 5} if CONTROL else {11: 1, 12: 1, 13: 3, 14: 3, 15: 5}
    ways = {
        1: ([*ring, 1], {"junction": "roundabout"}),
        **{far: ([near, far], {"name": f"Road {far}"}) for far, near in at.items()},
    }
    up(osm("map.osm", nodes, ways))
    wrong = False
    for number, far in enumerate((12, 13, 14, 15), 1):
        (leg,) = legs(place(*nodes[11]), place(*nodes[far]))
        say("exit", number, "is told as", told(leg))
        wrong |= [
            s["maneuver"].get("exit") for s in leg["steps"] if s["maneuver"]["type"] == "roundabout"
        ] != [number]
    return wrong


judge(main)
