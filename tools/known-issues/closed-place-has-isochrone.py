#!/usr/bin/env python3
# A position lies outside the bend of a road that is closed both ways. Passes if its isochrones are
# empty. CONTROL=1 puts it beside the straight part.


from harness.maps import CONTROL, judge, ok, osm, place, say, up


def main():
    up(
        osm(
            "map.osm",
            {1: (0, 0), 2: (300, 0), 3: (300, 300), 4: (300, 900)},
            {1: ([1, 2, 3, 4], {})},
        )
    )
    ok("/v1/traffic", "1,2,closed\n2,1,closed\n2,3,closed\n3,2,closed")
    wrong = False
    for side in "from", "to":
        reply = ok(f"/v1/isochrone?{side}={place(150 if CONTROL else 310, -10)}&seconds=60")
        if not reply[side + "_snap"].get("closed"):
            raise RuntimeError("the place is not closed")
        rings = [shape[0] for shape in reply["features"][0]["geometry"]["coordinates"]]
        area = (
            sum(
                (a[0] - b[0]) * (a[1] + b[1] - 90) for ring in rings for a, b in zip(ring, ring[1:])
            )
            / 2
            * 78626.7
            * 111195
        )
        say(side, reply[side + "_snap"], round(area), "square metres")
        wrong |= bool(rings)
    return wrong


judge(main)
