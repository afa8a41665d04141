#!/usr/bin/env python3
# A PBF file has lost its last block of relations, which forbids a turn. With its source's .md5 file
# beside it, the loader refuses it. CONTROL=1 leaves that file out, and a route takes the turn.

import hashlib
from pathlib import Path

from harness.maps import CONTROL, degrees, judge, legs, load, node, place, say, serve

WORDS = ",highway,residential,type,restriction,no_left_turn,from,via,to".split(",")
NODES = {1: (0, 0), 2: (400, 0), 3: (800, 0), 4: (800, 400), 5: (400, 400)}
WAYS = {1: [1, 2], 2: [2, 5], 3: [2, 3, 4, 5]}


def varint(n: int) -> bytes:
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number: int, value: int | bytes) -> bytes:
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + varint(len(value)) + value


def words(number: int, *some: str) -> bytes:
    return field(number, bytes(map(WORDS.index, some)))


def deltas(number: int, ids: list[int]) -> bytes:
    steps = [b - a for a, b in zip([0, *ids], ids)]
    return field(number, bytes(step << 1 ^ step >> 63 for step in steps))


def block(kind: int, elements: list[bytes]) -> bytes:
    table = b"".join(field(1, word.encode()) for word in WORDS)
    blob = field(1, field(1, table) + field(2, b"".join(field(kind, it) for it in elements)))
    head = field(1, b"OSMData") + field(3, len(blob))
    return len(head).to_bytes(4, "big") + head + blob


def blocks() -> list[bytes]:
    points = []
    for i, metres in NODES.items():
        lon, lat = (round(it * 1e7) for it in degrees(*metres))
        points.append(field(1, 2 * i) + field(8, 2 * lat) + field(9, 2 * lon))
    road = words(2, "highway") + words(3, "residential")
    tags = words(2, "type", "restriction") + words(3, "restriction", "no_left_turn")
    members = words(8, "from", "via", "to") + deltas(9, [1, 2, 2]) + field(10, bytes([1, 0, 1]))
    return [
        block(1, points),
        block(3, [field(1, i) + road + deltas(8, along) for i, along in WAYS.items()]),
        block(4, [field(1, 1)]),
        block(4, [field(1, 2) + tags + members]),
    ]


def main() -> bool:
    Path("map.pbf").write_bytes(b"".join(blocks()[:-1]))
    if not CONTROL:
        Path("map.pbf.md5").write_text(hashlib.md5(b"".join(blocks())).hexdigest() + "  map.pbf\n")
    node()
    code, said = load("map.pbf", must=False)
    if code != 0 and "checksum" in said:
        return False
    assert code == 0, said
    serve()
    (leg,) = legs(place(200, 0), place(400, 200))
    say("the route has", leg["distance"], "m")
    return leg["distance"] < 500


judge(main)
