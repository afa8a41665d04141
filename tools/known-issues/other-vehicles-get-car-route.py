#!/usr/bin/env python3
# flake8: noqa: E731
# Asks OSRM's API for vehicles that are no cars, on a map with only a motorway. Passes if all are
# refused. CONTROL=1 asks only for foot and bike.


from harness.maps import CONTROL, call, judge, osm, place, say, up


def main():
    up(osm("map.osm", {1: (0, 0), 2: (2000, 0)}, {1: ([1, 2], {"highway": "motorway"})}))
    ask = lambda name: call(f"/route/v1/{name}/{place(100, 0)};{place(1900, 0)}")
    if ask("driving")[0] != 200:
        raise RuntimeError("no route for a car")
    wrong = False
    for name in (
        ("foot", "bike")
        if CONTROL
        else (
            "Foot",
            "WALKING",
            "pedestrian",
            "foot-walking",
            "hiking",
            "cycle",
            "biking",
            "cycling-regular",
            "wheelchair",
            "bus",
            "driving-hgv",
        )
    ):
        status, reply = ask(name)
        say(name, status, reply["code"], [r["duration"] for r in reply.get("routes", [])])
        wrong |= status == 200
    return wrong


judge(main)
