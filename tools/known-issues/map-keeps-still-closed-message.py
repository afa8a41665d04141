#!/usr/bin/env python3
# A click tries to reopen a road that a feed's incident closes. The map page still calls the road
# closed after the incident has expired. CONTROL=1 leaves the click out.

from harness.browser import Browser, painted, says
from harness.maps import CONTROL, PORT, judge, ok, osm, place, up

MARKED = painted("a === 255 && r > 3 * g")
STILL_CLOSED = says("main", "still closed")


def main() -> bool:
    up(osm("map.osm", {1: (0, 0), 2: (800, 0), 3: (800, 400)}, {1: ([1, 2, 3], {})}))
    incident = {"edges": [[1, 2], [2, 1]]}
    ok("/v1/incidents/crash", incident, "PUT")
    with Browser() as page:
        page.open(f"http://127.0.0.1:{PORT + 40}/#{place(400, 0)},50000")
        page.need(MARKED)
        if not CONTROL:
            page.click("#closing")
            page.click_middle()
            page.need(STILL_CLOSED)
        ok("/v1/incidents/crash", {**incident, "ttl": 1}, "PUT")
        page.need(f"!{MARKED}")
        return not page.soon(f"!{STILL_CLOSED}")


judge(main)
