#!/usr/bin/env python3
# Opened with two vertex ids as ?from= and ?to=, the map page says that its service does not answer.
# Passes if it gives a route or another reason. CONTROL=1 gives those vertices' coordinates.

from harness.browser import Browser, says
from harness.maps import CONTROL, PORT, judge, ok, osm, place, up

ENDS = f"from={place(0, 0)}&to={place(800, 400)}" if CONTROL else "from=1&to=3"


def main() -> bool:
    up(osm("map.osm", {1: (0, 0), 2: (800, 0), 3: (800, 400)}, {1: ([1, 2, 3], {})}))
    assert ok(f"/v1/route?{ENDS}")["reachable"]
    with Browser() as page:
        page.open(f"http://127.0.0.1:{PORT + 40}/?{ENDS}")
        page.need(says("#status", "edges"))
        return page.soon(says("main", "does not answer"))


judge(main)
