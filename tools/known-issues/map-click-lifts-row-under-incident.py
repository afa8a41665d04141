#!/usr/bin/env python3
# Both an incident and a feed's row close a road. A click on the map page fails to reopen it, but
# removes the row, so the road opens when the incident ends. CONTROL=1 leaves the click out.

from harness.browser import Browser, painted, says
from harness.maps import CONTROL, PORT, judge, ok, osm, place, up


def main() -> bool:
    up(osm("map.osm", {1: (0, 0), 2: (800, 0), 3: (800, 400)}, {1: ([1, 2, 3], {})}))
    assert not ok("/v1/traffic", "1,2,closed\n2,1,closed\n")["rejected"]
    ok("/v1/incidents/crash", {"edges": [[1, 2], [2, 1]]}, "PUT")
    with Browser() as page:
        page.open(f"http://127.0.0.1:{PORT + 40}/#{place(400, 0)},50000")
        page.need(painted("a === 255 && r > 3 * g"))
        if not CONTROL:
            page.click("#closing")
            page.click_middle()
            page.need(says("main", "The road is still closed for another reason."))
    run = ok("/v1/incidents/crash", method="DELETE")["run"]
    return ok(f"/v1/route?from=1&to=3&min_run={run}")["reachable"]


judge(main)
