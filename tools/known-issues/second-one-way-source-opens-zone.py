#!/usr/bin/env python3
# flake8: noqa: E401,E501,E731,E741
# A separate part has only one-way open roads, from two sources: 1>2>3>4>5 and 11>12>...>18. A zone joins
# 2 and 4, and meets 12. The trip from 1 to 5 must keep to the open road. CONTROL=1 leaves the second road out.

from harness.cluster import CONTROL, Cluster, main
from harness.maps import route, serve_map

NODES = {1: (0, 0), 2: (1, 0), 3: (1, 20), 4: (5, 0), 5: (6, 0), 10: (3, -1)}
WAYS = [([1, 2, 3, 4, 5], "oneway=yes"), ([2, 10, 4], "access=destination")]
if not CONTROL:
    NODES |= {node: (node - 9, -3) for node in range(11, 19)}
    WAYS += [(list(range(11, 19)), "oneway=yes"), ([10, 12], "access=destination")]


def test(folder):
    with Cluster(folder, nodes=1) as c:
        serve_map(c, folder, NODES, WAYS)
        return 10 in route(c, 1, 5)


main(test)
