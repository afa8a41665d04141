#!/usr/bin/env python3
# A junction has only_right_turn, into a street with a weight limit that the truck exceeds.
# CONTROL=1 leaves the weight limit out.

from harness.maps import CONTROL, judge, osm
from harness.streets import path, serve_profiles


def main():
    # From the south, 1-2 meets the main road 3-2-4. A lawful way to the west leaves earlier, at 1.
    nodes = {1: (0, -110), 2: (0, 0), 3: (-160, 0), 4: (160, 0), 5: (0, -220)}
    nodes |= {6: (-790, -1110), 7: (790, -1110), 8: (-240, 0)}
    right = {"oneway": "yes"} | ({} if CONTROL else {"maxweight": "7.5"})
    ways = {1: ([1, 2], {}), 2: ([2, 3], {}), 3: ([2, 4], right)}
    ways |= {4: ([5, 1, 6, 3, 8], {}), 5: ([4, 7, 1], {})}
    serve_profiles("truck", osm("junction.osm", nodes, ways, [("only_right_turn", 1, 2, 3)]))

    def turns_left(profile):
        found = path(profile, 5, 8)
        return (1, 2, 3) in zip(found, found[1:], found[2:])

    assert not turns_left("car")
    return turns_left("truck")


judge(main)
