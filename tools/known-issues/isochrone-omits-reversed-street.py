#!/usr/bin/env python3
# Traffic reverses a one-way street. Passes if an isochrone holds the points of it that routes reach
# well within the limit. CONTROL=1 has the street reversed in the map file.


from harness.maps import CONTROL, degrees, judge, ok, osm, place, say, up


def inside(point, polygons):
    x, y = point
    return (
        sum(
            (b > y) != (d > y) and x < a + (y - b) * (c - a) / (d - b)
            for rings in polygons
            for ring in rings
            for (a, b), (c, d) in zip(ring, ring[1:])
        )
        % 2
        == 1
    )


def main():
    nodes = {1: (0, 0), 2: (600, 0), 3: (600, 600), 4: (0, 600)}
    up(
        osm(
            "map.osm",
            nodes,
            {1: ([2, 1], {"oneway": "-1" if CONTROL else "yes"}), 2: ([2, 3, 4, 1], {})},
        )
    )
    if not CONTROL:
        say(ok("/v1/traffic?add=true", "2,1,closed\n1,2,80000\n"))
    start, wrong = place(0, 100), 0
    area = ok(f"/v1/isochrone?from={start}&seconds=300")["features"][0]["geometry"]["coordinates"]
    for east in (100, 200, 300, 400, 500):
        time, held = ok(f"/v1/route?from={start}&to={place(east, 0)}")["time"], inside(
            degrees(east, 0), area
        )
        say(east, "m along: route", time, "ms; in the area of 300 s:", held)
        wrong += (time is not None and time < 250000) != held
    return wrong


judge(main)
