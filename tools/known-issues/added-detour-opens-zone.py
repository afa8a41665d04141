#!/usr/bin/env python3
# Two added segments lead from one island's open road, by way of another island, into the first
# one's zone. Trips along that road must still go round the zone. CONTROL=1 adds only the first.

from harness.cluster import CONTROL, Cluster, main
from harness.maps import route, serve_map

NODES = {
    1: (0, 0),
    2: (1, 0),
    3: (1, 20),
    4: (5, 0),
    5: (6, 0),
    10: (3, 0),
    20: (2, -9),
    21: (3, -9),
}
WAYS = [
    ([1, 2, 3, 4, 5], "access=yes"),
    ([2, 10, 4], "access=destination"),
    ([20, 21], "access=yes"),
]


def test(folder):
    with Cluster(folder, nodes=1) as c:
        serve_map(c, folder, NODES, WAYS)
        c.must(
            "POST", "/v1/traffic?add=true", "2,20,1\n" + ("" if CONTROL else "21,10,1\n"), node=1
        )
        return 10 in route(c, 1, 5)


main(test)
