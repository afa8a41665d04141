#!/usr/bin/env python3
# flake8: noqa: E731
# A motorway splits: the A2 goes straight on, and the A1 leaves 15 degrees to the right. Passes if a
# driver on the A1 is told of it. CONTROL=1 gives the right branch another number.


from harness.maps import CONTROL, judge, legs, osm, place, say, told, up


def main():
    road = lambda ref: {"highway": "motorway", "ref": ref}
    up(
        osm(
            "map.osm",
            {1: (0, 0), 2: (1000, 0), 3: (3000, 0), 4: (3000, -536)},
            {
                1: ([1, 2], road("A1")),
                2: ([2, 3], road("A2")),
                3: ([2, 4], road("A3" if CONTROL else "A1")),
            },
        )
    )
    steps = told(legs(place(0, 0), place(3000, -536))[0])
    say(steps)
    return not any("right" in step for step in steps[1:-1])


judge(main)
