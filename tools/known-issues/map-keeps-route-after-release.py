#!/usr/bin/env python3
# A release no longer covers the ends of the route on show, and the map page keeps its directions
# beside the error. CONTROL=1 releases a map that covers them, with another street name.

from harness.browser import Browser, says
from harness.maps import CONTROL, PORT, judge, load, osm, place, up


def town(street: str, north: int, corners: int) -> str:
    nodes = {i + 1: (i * 400, north + i % 2 * 20) for i in range(corners)}
    return osm(f"{corners}.osm", nodes, {1: (list(nodes), {"name": street})})


def main() -> bool:
    up(town("Old Street", 0, 3))
    with Browser() as page:
        page.open(f"http://127.0.0.1:{PORT + 40}/?from={place(0, 0)}&to={place(800, 0)}")
        page.need(says("#directions", "Old Street"))
        load(town("New Street", 0 if CONTROL else 50_000, 4), "--replace")
        page.need(says("#status", "6 edges"))
        return not page.soon("!" + says("main", "Old Street"))


judge(main)
