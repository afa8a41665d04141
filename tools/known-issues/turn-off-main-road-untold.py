#!/usr/bin/env python3
# A named primary road bends 58 degrees right, and the route leaves it 37 degrees to the left, by an
# unnamed service road. Passes if some step is given at that junction. CONTROL=1 gives the side road
# a name.


from harness.maps import CONTROL, judge, legs, osm, place, say, told, up


def main():
    nodes = {1: (0, 0), 2: (500, 0), 3: (600, -160), 4: (900, 300), 5: (700, -900)}
    up(
        osm(
            "map.osm",
            nodes,
            {
                1: ([1, 2, 3, 5], {"highway": "primary", "name": "Main Road"}),
                2: ([2, 4], {"highway": "service", "name": "Lane" if CONTROL else None}),
            },
        )
    )
    (leg,) = legs(place(10, 0), place(890, 292))
    say(leg["annotation"]["nodes"], told(leg), [(s["name"], s["distance"]) for s in leg["steps"]])
    return len(leg["steps"]) < 3


judge(main)
