#!/usr/bin/env python3
"""With a second profile, roads keep traffic that a release should take from them.

A trucks' road keeps its time though it grows tenfold. An ordinary road that no map had for a while
comes back closed. CONTROL=1 has only the car.
"""

from pathlib import Path

from harness.services import CONTROL, healthy, judge, load, node, ok, say, serve

PROFILE = "car" if CONTROL else "truck"
TAGS = "" if CONTROL else '<tag k="motorcar" v="no"/><tag k="hgv" v="yes"/>'


def write_map(length: int, has_spur: bool) -> str:
    road = '<way id="%d"><nd ref="%d"/><nd ref="%d"/><tag k="highway" v="residential"/>%s</way>'
    places = {1: 0, 2: 1, 3: 2, 4: 3, 5: 3 + length, 6: -1}
    Path("m.osm").write_text(
        '<osm version="0.6">'
        + "".join(f'<node id="{i}" lat="45" lon="{7 + at / 1000}"/>' for i, at in places.items())
        + "".join(road % (i, i, i + 1, "") for i in (1, 2, 3))
        + road % (4, 4, 5, TAGS)
        + (road % (5, 1, 6, "") if has_spur else "")
        + "</osm>"
    )
    return "m.osm"


def times() -> list[int | None]:
    roads = "from=4&to=5&profile=" + PROFILE, "from=1&to=6"
    return [ok(0, "/v1/route?" + it)["time"] for it in roads]


def main() -> bool:
    node()
    healthy(1)
    load(write_map(1, True), "--profile", PROFILE, "--partitions", 1)
    serve(0)
    ok(0, "/v1/speeds", "4,5,5")
    ok(0, "/v1/traffic", "1,6,closed")
    say("before:", before := times())
    load("--replace", write_map(10, False))
    load("--replace", write_map(10, True))
    say("after:", after := times())
    return after[0] == before[0] or after[1] is None


judge(main)
