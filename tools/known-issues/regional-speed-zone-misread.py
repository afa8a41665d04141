#!/usr/bin/env python3
# Roads have the speed zones of Brussels (30 km/h) and Flanders (70). Passes if they take as long as
# roads with those numbers. CONTROL=1 uses national zones with the same limits.


from harness.maps import CONTROL, judge, ok, osm, say, up


def main():
    zones = (
        [("DE:zone30", 30), ("SE:rural", 70)]
        if CONTROL
        else [("BE-BRU:urban", 30), ("BE-VLG:rural", 70)]
    )
    limits = [limit for pair in zones for limit in pair]
    up(
        osm(
            "map.osm",
            {i: (i * 1000, 0) for i in range(1, 6)},
            {
                i: ([i, i + 1], {"highway": "primary", "maxspeed": limit})
                for i, limit in enumerate(limits, 1)
            },
        )
    )
    speeds = [round(3.6e6 / ok(f"/v1/route?from={i}&to={i + 1}")["time"], 1) for i in range(1, 5)]
    say("km/h:", list(zip(limits, speeds)))
    return abs(speeds[0] - speeds[1]) > 1 or abs(speeds[2] - speeds[3]) > 1


judge(main)
