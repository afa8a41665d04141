#!/usr/bin/env python3
# A separate part has only one-way open roads: 1>2>3>4>5, and a spur 1>6. A destination-only road
# joins 6 and 4. The trip from 1 to 5 must keep to the open road, also with a segment added from
# 1 into the zone. CONTROL=1 adds none.

from harness.cluster import CONTROL, Cluster, main
from harness.maps import route, serve_map

NODES = {1: (0, 0), 2: (1, 0), 3: (1, 20), 4: (5, 0), 5: (6, 0), 6: (1, -1), 10: (3, -1)}
WAYS = [
    ([1, 2, 3, 4, 5], "oneway=yes"),
    ([1, 6], "oneway=yes"),
    ([6, 10, 4], "access=destination"),
]


def test(folder):
    with Cluster(folder, nodes=1) as c:
        serve_map(c, folder, NODES, WAYS)
        if not CONTROL:
            c.must("POST", "/v1/traffic?add=true", "1,10,1\n", node=1)
        return 10 in route(c, 1, 5)


main(test)
