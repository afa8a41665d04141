#!/usr/bin/env python3
# flake8: noqa: E741
# A motorway has one lane for full cars and two for all, and motor_vehicle=yes. Passes if the car
# takes it. CONTROL=1 leaves out hov=designated, and keeps hov:lanes.


from harness.maps import CONTROL, judge, ok, osm, say, up


def main():
    motorway = {
        "highway": "motorway",
        "motor_vehicle": "yes",
        "hov:lanes": "designated|yes|yes",
        "hov": None if CONTROL else "designated",
    }
    said = up(
        osm(
            "map.osm",
            {1: (0, 0), 2: (1000, 0), 3: (0, 100), 4: (1000, 100)},
            {1: ([1, 2], motorway), 2: ([1, 3, 4, 2], {})},
        )
    )
    route = ok("/v1/route?from=1&to=2&path=true")
    say([l for l in said.splitlines() if "Left out" in l], route)
    return route["path"] != [1, 2]


judge(main)
