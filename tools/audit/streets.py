"""A square town of two-way streets at the equator: its map file, and its travel times."""

import heapq
import math
from collections.abc import Callable, Iterator

SIDE = 32
BLOCK_DEGREES = 0.002
METRES_A_DEGREE = 111_195
# A car drives at this share of the speed limit.
USUAL_SHARE = 0.85

Edge = tuple[int, int]
# A point on a street is the street's two nodes, and its share of the way from the first.
Point = tuple[int, int, float]


def position(node: int) -> tuple[float, float]:
    row, column = divmod(node - 1, SIDE)
    return column * BLOCK_DEGREES, row * BLOCK_DEGREES


def position_of(point: Point, metres_aside: float = 0) -> tuple[float, float]:
    (x1, y1), (x2, y2), share = position(point[0]), position(point[1]), point[2]
    aside = metres_aside / METRES_A_DEGREE / BLOCK_DEGREES
    return x1 + share * (x2 - x1) + aside * (y2 - y1), y1 + share * (y2 - y1) + aside * (x2 - x1)


def neighbours(node: int) -> Iterator[int]:
    row, column = divmod(node - 1, SIDE)
    steps = (-1, column > 0), (1, column < SIDE - 1), (-SIDE, row > 0), (SIDE, row < SIDE - 1)
    return (node + step for step, inside in steps if inside)


NODES = range(1, SIDE * SIDE + 1)
EDGES = [(tail, head) for tail in NODES for head in neighbours(tail)]


def speed_limit(edge: Edge) -> int:
    """The limits differ, so that few routes tie."""
    return 20 + (min(edge) * 7919 + max(edge) ** 2) % 37


def milliseconds(km_an_hour: float) -> float:
    return 3600 * BLOCK_DEGREES * METRES_A_DEGREE / km_an_hour


def loaded_milliseconds(edge: Edge) -> float:
    return milliseconds(USUAL_SHARE * speed_limit(edge))


def as_osm() -> str:
    nodes = ['<node id="{}" lon="{:.6f}" lat="{:.6f}"/>'.format(n, *position(n)) for n in NODES]
    ways = [
        f'<way id="{number}"><nd ref="{edge[0]}"/><nd ref="{edge[1]}"/>'
        f'<tag k="highway" v="primary"/><tag k="maxspeed" v="{speed_limit(edge)}"/></way>'
        for number, edge in enumerate(EDGES, 1)
        if edge[0] < edge[1]
    ]
    return "\n".join(['<osm version="0.6">', *nodes, *ways, "</osm>\n"])


def trip(start: Point, end: Point, weight: Callable[[Edge], float]) -> float:
    """Dijkstra between points on two different streets. A closed edge weighs infinity."""
    tail, head, share = start
    queue = sorted(
        [((1 - share) * weight((tail, head)), head), (share * weight((head, tail)), tail)]
    )
    tail, head, share = end
    last = {tail: share * weight((tail, head)), head: (1 - share) * weight((head, tail))}
    best, settled = math.inf, set()
    while queue and queue[0][0] + min(last.values()) < best:
        time, node = heapq.heappop(queue)
        if node not in settled:
            settled.add(node)
            best = min(best, time + last.get(node, math.inf))
            for other in neighbours(node):
                if other not in settled:
                    heapq.heappush(queue, (time + weight((node, other)), other))
    return best
