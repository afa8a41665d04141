#!/usr/bin/env python3
# On the map page, a click on a segment whose ends are both off screen closes nothing.
# CONTROL=1 zooms out until they are on screen.

import time

from harness.browser import Browser, says
from harness.maps import CONTROL, PORT, judge, ok, osm, place, up

PIXELS_PER_DEGREE = 50_000 if CONTROL else 1_000_000


def main() -> bool:
    up(osm("map.osm", {1: (0, 0), 2: (800, 0), 3: (800, 400)}, {1: ([1, 2, 3], {})}))
    with Browser() as page:
        page.open(f"http://127.0.0.1:{PORT + 40}/#{place(400, 0)},{PIXELS_PER_DEGREE}")
        page.need(says("#status", "edges"))
        page.need("performance.getEntries().some((each) => each.name.includes('/v1/roads'))")
        page.click("#closing")
        page.click_middle()
        for _ in range(50):
            if ok("/v1/traffic")["rows"]:
                return False
            time.sleep(0.2)
        print(page.text("main"))
        return True


judge(main)
