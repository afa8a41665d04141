#!/usr/bin/env python3
# Asks `nearest` for a two-way street, heading east and then west. Passes if `nodes` follows the
# heading both times. CONTROL=1 takes the nodes from routes in those directions.

from harness.maps import CONTROL, judge, legs, ok, osm, place, say, up


def nodes_towards(bearing: int, east: int) -> list[int]:
    if CONTROL:
        return legs(place(500, 0), place(east, 0))[0]["annotation"]["nodes"]
    return ok(f"/nearest/v1/driving/{place(500, 0)}?bearings={bearing},20")["waypoints"][0]["nodes"]


def main() -> bool:
    up(osm("map.osm", {1: (0, 0), 2: (1000, 0), 3: (1000, 500)}, {1: ([1, 2, 3], {})}))
    east, west = nodes_towards(90, 600), nodes_towards(270, 400)
    say("east:", east, "west:", west)
    if sorted(east) != [1, 2] or sorted(west) != [1, 2]:
        raise RuntimeError("another segment was found")
    return (east, west) != ([1, 2], [2, 1])


judge(main)
