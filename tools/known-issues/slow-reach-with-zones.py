#!/usr/bin/env python3
# An origin has 2,000 members behind destination-only drives. Passes unless a page of its reach set
# takes over 2 s and over 30 times as long as one for 2,000 members on the main network. CONTROL=1
# opens the drives.

import time

from harness.maps import CONTROL, judge, ok, osm, say, up


def main():
    side, nodes, ways = 100, {}, {}
    for v in range(side * side):
        nodes[v + 1] = (v % side * 100, v // side * 100)
    for i in range(side):
        ways[2 * i + 1] = ([i * side + j + 1 for j in range(side)], {})
        ways[2 * i + 2] = ([j * side + i + 1 for j in range(side)], {})
    mouths = range(1, side * side + 1, 5)
    for v in mouths:
        nodes[100000 + v] = (nodes[v][0] + 30, nodes[v][1] + 30)
        ways[100000 + v] = ([v, 100000 + v], {} if CONTROL else {"access": "destination"})
    up(osm("map.osm", nodes, ways))
    ok("/v1/origins", "\n".join(f"main,{v + 1},\nbehind,{100000 + v}," for v in mouths))

    def seconds(name):
        began = time.time()
        ok(f"/v1/reach?origin={name}")
        return time.time() - began

    usual, slow = min(seconds("main") for _ in range(3)), seconds("behind")
    say(f"{usual:.2f} s on the main network, {slow:.2f} s behind the drives")
    return slow > 2 and slow > 30 * usual


judge(main)
