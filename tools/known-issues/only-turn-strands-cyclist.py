#!/usr/bin/env python3
# A one-way street goes on as a road that is closed to bikes, with only_straight_on for its cars,
# and a cycleway leaves there. Passes if a bike has a route. CONTROL=1 leaves the restriction out.

from harness.maps import CONTROL, judge, ok, osm
from harness.streets import serve_profiles


def main():
    nodes = {1: (0, 0), 2: (160, 0), 3: (320, 0), 4: (320, -11), 5: (160, 110), 6: (400, 0)}
    road = {"highway": "secondary", "oneway": "yes"}
    ways = {1: ([1, 2], road), 2: ([2, 3, 6], road | {"bicycle": "use_sidepath"})}
    ways |= {3: ([2, 4, 6], road | {"highway": "cycleway"}), 4: ([5, 2], {"oneway": "yes"})}
    rules = [] if CONTROL else [("only_straight_on", 1, 2, 2)]
    serve_profiles("bike", osm("town.osm", nodes, ways, rules))
    return not ok("/v1/route?from=1&to=6&profile=bike")["reachable"]


judge(main)
