#!/usr/bin/env python3
# The map page's address does not hold the chosen reach, so opening it again loses the isochrone.
# CONTROL=1 chooses the reach again.

from harness.browser import Browser, painted, says
from harness.maps import CONTROL, PORT, judge, osm, place, up

SHADED = painted("a > 30 && g > r + 40 && g > b + 40")


def main() -> bool:
    up(osm("map.osm", {1: (0, 0), 2: (800, 0), 3: (800, 400)}, {1: ([1, 2, 3], {})}))
    with Browser() as page:
        page.open(f"http://127.0.0.1:{PORT + 40}/?from={place(0, 0)}&to={place(800, 400)}")
        page.need(says("#answer", "km"))
        page.fill("#reach", "1,2,3")
        page.need(SHADED)
        address = page.run("location.href")
    with Browser() as page:
        page.open(address)
        page.need(says("#answer", "km"))
        if CONTROL:
            page.fill("#reach", "1,2,3")
        return not page.soon(SHADED)


judge(main)
