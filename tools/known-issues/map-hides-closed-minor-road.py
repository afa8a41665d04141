#!/usr/bin/env python3
# The map page fetches only the 60,000 fastest edges in view, so a closed lane gets no red mark.
# CONTROL=1 uses a town with fewer edges than that.

from harness.browser import Browser, painted
from harness.maps import CONTROL, PORT, judge, ok, osm, up

SIDE = 60 if CONTROL else 130


def main() -> bool:
    ids = list(range(1, SIDE * SIDE + 1))
    nodes = {each: (i % SIDE * 100, i // SIDE * 100) for i, each in enumerate(ids)}
    rows = [ids[i * SIDE : (i + 1) * SIDE] for i in range(SIDE)]
    columns = [ids[i::SIDE] for i in range(SIDE)]
    ways = {i: (along, {"highway": "primary"}) for i, along in enumerate(rows + columns, 1)}
    corner, end = ids[-1], ids[-1] + 1
    nodes[end] = (SIDE * 100, SIDE * 100)
    ways[len(ways) + 1] = ([corner, end], {"highway": "living_street"})
    up(osm("map.osm", nodes, ways))
    assert not ok("/v1/traffic", f"{corner},{end},closed\n{end},{corner},closed\n")["rejected"]
    with Browser() as page:
        page.open(f"http://127.0.0.1:{PORT + 40}/")
        page.need(painted("a > 0"))
        return not page.soon(painted("a === 255 && r > 3 * g"))


judge(main)
