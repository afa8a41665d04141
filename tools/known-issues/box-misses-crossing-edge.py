#!/usr/bin/env python3
# The map page finds a clicked edge among the roads in a box. On a DIMACS graph, a small box around
# the middle of each edge must have that edge. CONTROL=1 widens each box to take in both ends.

from harness.services import CONTROL, grid, judge, load, node, ok, say, serve

MARGIN = 700 if CONTROL else 50


def main() -> bool:
    node()
    edges = [(tail, head) for tail, head in grid("g", 30) if tail < head]
    load("g.gr", "--coords", "g.co", "--partitions", 2)
    serve(0)
    with open("g.co") as lines:
        places = {int(v): (int(x), int(y)) for _, v, x, y in map(str.split, list(lines)[1:])}

    def is_found(tail: int, head: int) -> bool:
        middle = [(a + b) / 2 for a, b in zip(places[tail], places[head])]
        box = ",".join(f"{(at + by) / 1e6:.6f}" for by in (-MARGIN, MARGIN) for at in middle)
        roads = ok(0, f"/v1/roads?box={box}")["roads"]
        return any({int(road[0]), int(road[1])} == {tail, head} for road in roads)

    missed = [edge for edge in edges if not is_found(*edge)]
    say(len(missed), "of", len(edges), "edges are missed:", missed[:5])
    return bool(missed)


judge(main)
