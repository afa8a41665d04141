#!/usr/bin/env python3
# flake8: noqa: E401,E402,E501,E731,E741
# A separate part has only one-way open roads: 1>2>3>4>5, and a spur 1>6. A destination-only road joins 6 and 4.
# The trip from 1 to 5 must keep to the open road. CONTROL=1: the spur is two-way.
import os, subprocess, sys

sys.exit(
    subprocess.run(
        [os.path.dirname(os.path.abspath(__file__)) + "/harness/m/go", sys.argv[1]],
        text=True,
        input="""
def main():
    m = Map()
    for n in range(100, 120): m.node(n, n, 50)
    for n, x, y in (1, 0, 0), (2, 1, 0), (3, 1, 20), (4, 5, 0), (5, 6, 0), (6, 1, -1), (10, 3, -1): m.node(n, x, y)
    m.way(1, list(range(100, 120))); m.way(2, [1, 2, 3, 4, 5], oneway='yes')
    m.way(3, [1, 6], oneway='no' if CONTROL else 'yes'); m.way(4, [6, 10, 4], access='destination')
    m.save('m.osm'); up('m.osm'); through = route(1, 5); print(through)
    return 10 in through['path']
""",
    ).returncode
)
