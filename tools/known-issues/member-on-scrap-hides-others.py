#!/usr/bin/env python3
# An origin has one member on the main roads, and one on a scrap of road that is cut off from them.
# Passes if the time from the origin is the least of the times from its members. CONTROL=1 leaves
# the second member out.


from harness.maps import CONTROL, judge, ok, osm, place, say, up


def main():
    nodes = {
        1: (0, 0),
        2: (600, 0),
        3: (600, 600),
        4: (0, 600),
        5: (300, 0),
        8: (300, -30),
        9: (300, -900),
    }
    up(osm("map.osm", nodes, {1: ([1, 5, 2, 3, 4, 1], {}), 2: ([8, 9], {})}))
    members, to = [1] if CONTROL else [1, 9], place(302, -40)
    times, wrong = [ok(f"/v1/route?from={m}&to={to}")["time"] for m in members], 0
    for limit in ("", 90000):
        ok("/v1/origins", "".join(f"fleet,{m},{limit}\n" for m in members))
        time = ok(f"/v1/route?origin=fleet&to={to}")["time"]
        say("limit", limit or "none", "; from each member:", times, "; from the origin:", time)
        wrong += time != min(times)
    return wrong


judge(main)
