#!/usr/bin/env python3
"""Asks a Meridian service for random routes on a map, and judges them by the map's own tags.

    scripts/check-routes.py MAP.osm.pbf --url http://127.0.0.1:7080 [--profile truck]

It shares no code with the loader, and needs osmium. Half the routes are between nodes and half
between positions on roads. It then counts the pairs of buildings that have no route. The exit
status is 1 if a route breaks a tag, or if 0.5% of those pairs have none.
"""

import argparse
import collections
import itertools
import json
import math
import random
import re
import subprocess
import sys
import urllib.error
import urllib.request
import xml.etree.ElementTree as ElementTree
from collections.abc import Iterator

MODES = ["motorcar", "motor_vehicle", "vehicle", "access"]
FREE = {"yes", "permissive", "designated", "official", "public"}
LOCAL = {"destination", "customers", "customer", "discouraged"}
PRIVATE = {"private", "delivery", "permit", "residents"}
ROADS = re.compile(
    "(motorway|trunk|primary|secondary|tertiary)(_link)?"
    "|unclassified|residential|living_street|service|road"
)
OPENINGS = re.compile(
    "no|entrance|arch|sally_port|cattle_grid|toll_booth|border_control|height_restrictor"
    "|sliding_beam|((lift|swing|sliding|bump)_)?gate"
)
SIZE = {"maxwidth": 1.9, "maxheight": 2, "maxlength": 4.8, "maxweight": 2}
TRUCK = {
    **{"maxwidth": 2.55, "maxheight": 4, "maxlength": 16.5},
    **{"maxweight": 40, "maxweightrating": 40, "maxaxleload": 11.5},
}
# Keys that bar the vehicle too, where its own is missing.
ALSO = []

Tags = dict[str, str]
Steps = list[tuple[int, int]]
Place = int | list[float]


def judge_as_truck() -> None:
    MODES[0] = "hgv"
    ALSO.extend(["motorcar", "goods"])
    SIZE.update(TRUCK)


def permission(tags: Tags, direction: str = "") -> str | None:
    """free, local, private or none, or else None where no tag speaks of the vehicle."""
    uses = {"free": FREE, "local": LOCAL, "private": PRIVATE}

    def said_by(key: str) -> str:
        values = {value.strip() for value in tags[key].split(";")}
        return next((use for use, words in uses.items() if values & words), "none")

    keys = [key for mode in MODES for key in (f"{mode}:{direction}", mode) if key in tags][:1]
    if not any(key.startswith(MODES[0]) for key in keys):
        keys += [key for key in ALSO if key in tags and said_by(key) != "free"]
    return max(map(said_by, keys), key=[*uses, "none"].index, default=None)


def too_small(tags: Tags, direction: str = "") -> bool:
    for key, size in SIZE.items():
        for form in (key, f"{key}:physical", f"{key}:{MODES[0]}", f"{key}:{direction}"):
            limit = re.fullmatch(r"(\d+\.?\d*) ?[mt]?", tags.get(form, "").replace(",", "."))
            if limit and 0 < float(limit[1]) < size:
                return True
    return False


def use_of(tags: Tags, direction: str) -> str:
    """How a car may use a way in one direction: free, local, private or none."""
    said = permission(tags, direction)
    one_way = tags.get("oneway")
    if one_way is None and (
        tags.get("highway") == "motorway" or tags.get("junction") in ("roundabout", "circular")
    ):
        one_way = "yes"
    against = ("-1", "reverse") if direction == "forward" else ("yes", "true", "1")
    is_road = ROADS.fullmatch(tags.get("highway", "")) or tags.get("route") == "ferry"
    invited = tags.get("highway") == "track" or any(mode in tags for mode in MODES[:3])
    if (
        one_way in (*against, "reversible")
        or too_small(tags, direction)
        or tags.get("area") == "yes"
        or tags.get("smoothness") == "impassable"
        or (tags.get("service") == "emergency_access" and not invited)
    ):
        return "none"
    use = (said or "free") if is_road else said if said and invited else "none"
    if use == "private" and not ROADS.fullmatch(tags.get("highway", "")):
        return "none"
    in_car_park = tags.get("service") in ("parking_aisle", "drive-through")
    return "local" if use == "free" and in_car_park else use


def blocks(tags: Tags) -> bool:
    said = permission(tags)
    kind = tags.get("barrier", "no")
    low_kerb = kind == "kerb" and (
        tags.get("kerb") in ("lowered", "flush", "rolled", "no") or "highway" in tags
    )
    shut = said == "none" if said else not (OPENINGS.fullmatch(kind) or low_kerb)
    return shut or too_small(tags) or tags.get("locked") == "yes"


class Map:
    def __init__(self, file: str) -> None:
        self.at, self.blocked, self.buildings, self.rules = {}, set(), [], []
        self.ways = collections.defaultdict(set)  # The ways that a car may drive each segment by.
        self.free = set()
        self.public = set()
        self.private_gates, self.circles = set(), set()
        self.gates = set()  # The nodes that only local traffic may drive to.
        self.neighbours = collections.defaultdict(set)
        with subprocess.Popen(["osmium", "cat", file, "-f", "osm"], stdout=subprocess.PIPE) as cat:
            for _, element in ElementTree.iterparse(cat.stdout):
                if element.tag in ("node", "way", "relation"):
                    tags = {tag.get("k"): tag.get("v") for tag in element.iter("tag")}
                    getattr(self, "read_" + element.tag)(int(element.get("id")), tags, element)
                    element.clear()
        self.network = self.open_network()
        self.open_nodes = {head for _, head in self.free}

    def read_node(self, node: int, tags: Tags, element: ElementTree.Element) -> None:
        self.at[node] = (float(element.get("lon")), float(element.get("lat")))
        if blocks(tags):
            self.blocked.add(node)
        if permission(tags) == "local":
            self.gates.add(node)
        if tags.get("highway") in ("turning_circle", "turning_loop", "mini_roundabout"):
            self.circles.add(node)
        if permission(tags) == "private":
            self.private_gates.add(node)

    def read_way(self, way: int, tags: Tags, element: ElementTree.Element) -> None:
        nodes = [int(nd.get("ref")) for nd in element.iter("nd")]
        known = [self.at[node] for node in nodes if node in self.at]
        if "building" in tags and known:
            self.buildings.append([sum(axis) / len(known) for axis in zip(*known)])
        if "highway" not in tags and "route" not in tags:
            return
        for direction, line in (("forward", nodes), ("backward", nodes[::-1])):
            use = use_of(tags, direction)
            for one, other in zip(line, line[1:]):
                if use != "none" and one in self.at and other in self.at:
                    self.ways[one, other].add(way)
                    self.neighbours[one].add(other)
                    self.neighbours[other].add(one)
                    if use != "private":
                        self.public.add((one, other))
                    if use == "free" and other not in self.gates:
                        self.free.add((one, other))

    def read_relation(self, relation: int, tags: Tags, element: ElementTree.Element) -> None:
        kind = tags.get("restriction:" + MODES[0], tags.get("restriction", ""))
        exempt = set(tags.get("except", "").split(";")) & set(MODES)
        if tags.get("type") == "restriction" and re.match("no_|only_", kind) and not exempt:
            members = collections.defaultdict(set)
            for member in element.iter("member"):
                members[member.get("role"), member.get("type")].add(int(member.get("ref")))
            self.rules.append((relation, kind, members))

    def open_network(self) -> set[int]:
        """The largest set of nodes that open roads join both ways, from a few tries."""
        onward, back = collections.defaultdict(list), collections.defaultdict(list)
        for one, other in self.free:
            if not any(node in self.blocked or node in self.private_gates for node in (one, other)):
                onward[one].append(other)
                back[other].append(one)
        tries = random.Random(0).choices(sorted(onward), k=10)
        return max((flood(node, onward) & flood(node, back) for node in tries), key=len)

    def crossings(self, steps: Steps, at_node: bool) -> int:
        """How often a route comes from an open road through a zone to an open road."""
        is_open = []
        for step in steps:
            if any(is_open) and step[0] in self.network:
                is_open.append(True)  # A zone ends where it meets the network.
            is_open.append(step in self.free)
        if at_node and steps and steps[-1][1] in self.open_nodes:
            is_open.append(True)
        return max(0, sum(stretch for stretch, _ in itertools.groupby(is_open)) - 1)

    def joins_network_to_itself(self, path: list[int], partial: bool) -> bool:
        if not partial:
            return {path[0], path[-1]} <= self.network
        ends = [tuple(path[:2]), tuple(path[-2:])]
        return all(step in self.free and set(step) <= self.network for step in ends)

    def cuts_through_private(self, steps: Steps) -> bool:
        """A trip may start on a private road, even at its junction with the network."""
        later = itertools.dropwhile(lambda step: step not in self.public, steps)
        return any(step not in self.public or step[0] in self.private_gates for step in later)

    def faults(self, reply: dict, partial: bool) -> Iterator[str]:
        """What a route breaks. With `partial`, its first and last nodes need not be reached."""
        path, said = reply["path"], reply.get("zone_crossings", 0)
        steps = list(zip(path, path[1:]))
        for step in steps:
            if step not in self.ways:
                yield f"no road for this vehicle leads from {step[0]} to {step[1]}"
                return
        for before, node, after in zip(path, path[1:], path[2:]):
            if node in self.blocked and before != after:
                yield f"passes the barrier at {node}"
            goes_on = sum((node, other) in self.ways for other in self.neighbours[node]) == 2
            middle = len(self.neighbours[node]) == 2 and goes_on and node not in self.blocked
            if before == after and middle and node not in self.circles | self.private_gates:
                yield f"turns round in the middle of a road, at {node}"
        private = set(path) & self.private_gates or not set(steps) <= self.public
        if self.joins_network_to_itself(path, partial) and self.cuts_through_private(steps):
            yield "takes a private way between two places on the open network"
        # A position may have snapped to a node, which the reply does not tell.
        counts = self.crossings(steps, not partial), self.crossings(steps, True)
        if not private and said not in counts:
            yield f"crosses {counts[0]} zones, and says {said}"
        if said and self.joins_network_to_itself(path, partial):
            yield "crosses a zone between two places on the open network"
        for relation, kind, members in self.rules:
            if self.breaks(steps, kind, members):
                yield f"breaks the {kind} of relation {relation}"

    def breaks(self, steps: Steps, kind: str, members: dict[tuple[str, str], set[int]]) -> bool:
        via_ways = members["via", "way"]
        exits = (
            self.ways.get((v, n), set()) for v in members["via", "node"] for n in self.neighbours[v]
        )
        if not via_ways and not any(ways & members["to", "way"] for ways in exits):
            return False  # The relation is a mistake: nobody can enter the way that it leads to.
        for i, step in enumerate(steps[:-1]):
            if not self.ways[step] & members["from", "way"]:
                continue
            if not via_ways and step[1] not in members["via", "node"]:
                continue
            end, driven = i + 1, set()
            while end < len(steps) and self.ways[steps[end]] & via_ways:
                driven |= self.ways[steps[end]] & via_ways
                end += 1
            meets_via = any(
                self.ways.get((step[1], n), set()) & via_ways for n in self.neighbours[step[1]]
            )
            if end == len(steps) or (via_ways and not meets_via):
                continue
            follows = driven == via_ways and bool(self.ways[steps[end]] & members["to", "way"])
            if members["from", "way"] == members["to", "way"] and "u_turn" in kind:
                follows = follows and steps[end][1] == step[0]
            if follows == kind.startswith("no_"):
                return True
        return False


def flood(start: int, links: dict[int, list[int]]) -> set[int]:
    seen, waiting = {start}, [start]
    while waiting:
        for node in links[waiting.pop()]:
            if node not in seen:
                seen.add(node)
                waiting.append(node)
    return seen


def ask(url: str, start: Place, end: Place) -> dict:
    places = [p if isinstance(p, int) else f"{p[0]:.6f},{p[1]:.6f}" for p in (start, end)]
    try:
        with urllib.request.urlopen(f"{url}&from={places[0]}&to={places[1]}") as reply:
            return json.load(reply)
    except urllib.error.HTTPError as error:
        if error.code not in (400, 404):
            raise
        return json.load(error)


def check_routes(roads: Map, url: str, count: int, dice: random.Random) -> bool:
    segments = sorted(roads.ways)

    def place(partial: bool) -> Place:
        one, other = dice.choice(segments)
        share = dice.random()
        along = [a + share * (b - a) for a, b in zip(roads.at[one], roads.at[other])]
        return along if partial else one

    judged = broken = 0
    for attempt in range(20 * count):
        if judged == count:
            break
        partial = attempt % 2 == 1
        start, end = place(partial), place(partial)
        reply = ask(url, start, end)
        if reply.get("path"):
            faults = list(roads.faults(reply, partial))
            judged += 1
            broken += bool(faults)
            if faults and broken <= 10:
                print(f"from {start} to {end}: {faults[0]}", file=sys.stderr)
    print(f"{broken} of {judged} routes break a tag")
    return broken == 0 and judged == count


def check_buildings(roads: Map, url: str, count: int, dice: random.Random) -> bool:
    outcomes, distances = collections.Counter(), []
    for _ in range(count if len(roads.buildings) > 1 else 0):
        reply = ask(url, *dice.sample(roads.buildings, 2))
        outcomes[reply.get("error") or reply["reachable"]] += 1
        distances += [reply[end]["distance"] for end in ("from_snap", "to_snap") if end in reply]
    print(
        f"{outcomes[False]} of {outcomes.total()} pairs of buildings have no route;"
        f" {outcomes['too_far']} more have an end too far from any road"
    )
    if distances:
        distances.sort()
        median, high = (distances[math.ceil(len(distances) * p) - 1] for p in (0.5, 0.99))
        print(f"a building is {median} m from its road at the median, and {high} m at p99")
    return outcomes[False] <= 0.005 * outcomes.total()


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("map")
    parser.add_argument("--url", required=True)
    parser.add_argument("--routes", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--profile", choices=["car", "truck"], default="car")
    args = parser.parse_args()
    url = f"{args.url}/v1/route?path=true"
    if args.profile == "truck":
        judge_as_truck()
        url += "&profile=truck"
    roads, dice = Map(args.map), random.Random(args.seed)
    checks = [check(roads, url, args.routes, dice) for check in (check_routes, check_buildings)]
    return 0 if all(checks) else 1


if __name__ == "__main__":
    sys.exit(main())
