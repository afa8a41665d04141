#!/usr/bin/env python3
# A zebra crossing may not be ridden across, and a cyclist rides along the street that it crosses.
# CONTROL=1 leaves bicycle=no off the crossing.

from harness.maps import CONTROL, judge
from harness.streets import STRAIGHT, path, serve_profiles, town


def main():
    crossing = {"highway": "crossing", "crossing": "uncontrolled"} | (
        {} if CONTROL else {"bicycle": "no"}
    )
    nodes = {2: (160, 0, crossing), 8: (160, 11), 9: (160, -11)}
    ways = {5: ([8, 2, 9], {"highway": "footway", "footway": "crossing", "bicycle": "no"})}
    serve_profiles("bike", town({}, nodes, ways))
    return path("bike") != STRAIGHT


judge(main)
