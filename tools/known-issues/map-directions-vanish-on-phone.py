#!/usr/bin/env python3
# On a phone that is held sideways, the map page's list of directions has no height.
# CONTROL=1 uses a taller window.

from harness.browser import Browser, find
from harness.maps import CONTROL, PORT, judge, osm, place, up


def main() -> bool:
    up(osm("map.osm", {1: (0, 0), 2: (800, 0), 3: (800, 400)}, {1: ([1, 2, 3], {})}))
    with Browser(844, 900 if CONTROL else 390) as page:
        page.open(f"http://127.0.0.1:{PORT + 40}/?from={place(0, 0)}&to={place(800, 400)}")
        page.need(find("#directions li"))
        height = page.run(f"{find('#directions')}.clientHeight")
    print(f"the directions are {height} pixels high")
    return height == 0


judge(main)
