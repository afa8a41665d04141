#!/usr/bin/env python3
"""Times OSRM's requests on several servers that have the same map, in turns.

    tools/compare-osrm.py --box 5.0,52.03,5.2,52.14 \\
        osrm=http://127.0.0.1:5000,PID meridian=http://127.0.0.1:7080,PID,NODE_PID

A server is a name, a URL, and the processes of this machine whose processor time counts. A name
that ends in "-stale" gets stale=ok. Routes are sent by wrk, and cost microseconds of processor
time. Tables are sent one at a time, and cost milliseconds of waiting and of processor time.
Start osrm-routed with --max-table-size 1000.
"""

import argparse
import json
import random
import re
import statistics
import subprocess
import tempfile
import time
import urllib.request
from dataclasses import dataclass

ROUTES = {
    "steps": "steps=true",
    "geometry": "overview=full",
    "no-overview": "overview=false",
}
TABLES = {"table-10": 10, "table-100": 100, "table-1000": 1000}
NEAR_A_ROAD_METRES = 100
SCRIPT = """
local targets, last = {}, 0
for line in io.lines("%s") do targets[#targets + 1] = line end
function init() last = math.floor(os.clock() * 1e6) end
function request() last = last %% #targets + 1 return wrk.format("GET", targets[last]) end
"""


@dataclass
class Server:
    name: str
    url: str
    pids: list[int]

    @staticmethod
    def parse(text: str) -> "Server":
        name, rest = text.split("=", 1)
        url, *pids = rest.split(",")
        return Server(name, url, [int(pid) for pid in pids])

    def target(self, service: str, places: list[str], options: str) -> str:
        stale = "&stale=ok" if self.name.endswith("-stale") else ""
        return f"/{service}/v1/driving/{';'.join(places)}?{options}{stale}"

    def get(self, target: str) -> bytes:
        with urllib.request.urlopen(self.url + target) as reply:
            return bytes(reply.read())

    def used_seconds(self) -> float:
        # This is how Linux numbers the clock of a process's processor time.
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in self.pids)


def places_near_roads(server: Server, box: list[float], count: int) -> list[str]:
    dice = random.Random(1)
    places: list[str] = []
    while len(places) < count:
        place = f"{dice.uniform(box[0], box[2]):.6f},{dice.uniform(box[1], box[3]):.6f}"
        found = json.loads(server.get(server.target("nearest", [place], "number=1")))
        road = found["waypoints"][0]
        if road["distance"] > NEAR_A_ROAD_METRES:
            place = f"{road['location'][0] + 1e-4:.6f},{road['location'][1]:.6f}"
        places.append(place)
    return places


def time_routes(server: Server, places: list[str], options: str, args: argparse.Namespace) -> str:
    dice = random.Random(2)
    with tempfile.NamedTemporaryFile("w") as targets, tempfile.NamedTemporaryFile("w") as script:
        for _ in range(20_000):
            print(server.target("route", dice.sample(places, 2), options), file=targets)
        script.write(SCRIPT % targets.name)
        targets.flush()
        script.flush()
        before = server.used_seconds()
        command = ["wrk", "-t1", f"-c{args.connections}", f"-d{args.seconds}s", "-s", script.name]
        report = subprocess.check_output([*command, server.url], text=True)
        used = server.used_seconds() - before
    count = int(re.findall(r"(\d+) requests in", report)[0])
    refused = sum(int(number) for number in re.findall(r"3xx responses: (\d+)", report))
    warning = f" ({refused} of {count} refused)" if refused > count / 100 else ""
    return f"{used / count * 1e6:.0f}{warning}"


def time_tables(server: Server, places: list[str], side: int, turn: int, seconds: int) -> str:
    dice = random.Random(turn)
    waits: list[float] = []
    before = server.used_seconds()
    while sum(waits) < seconds:
        target = server.target("table", dice.sample(places, side), "annotations=duration,distance")
        began = time.perf_counter()
        server.get(target)
        waits.append(time.perf_counter() - began)
    used = (server.used_seconds() - before) / len(waits)
    return f"{statistics.median(waits) * 1e3:.1f}/{used * 1e3:.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("servers", nargs="+", type=Server.parse, metavar="NAME=URL,PID...")
    parser.add_argument("--box", required=True, help="west,south,east,north of the places")
    parser.add_argument("--only", default=",".join([*ROUTES, *TABLES]), help="kinds of request")
    parser.add_argument("--turns", type=int, default=3, help="after those that warm up")
    parser.add_argument("--warm-ups", type=int, default=2)
    parser.add_argument("--seconds", type=int, default=2, help="of each turn")
    parser.add_argument("--connections", type=int, default=32)
    args = parser.parse_args()
    places = places_near_roads(args.servers[0], [float(x) for x in args.box.split(",")], 3000)
    for kind in args.only.split(","):
        costs: dict[str, list[str]] = {server.name: [] for server in args.servers}
        for turn in range(args.warm_ups + args.turns):
            for server in args.servers:
                costs[server.name].append(
                    time_routes(server, places, ROUTES[kind], args)
                    if kind in ROUTES
                    else time_tables(server, places, TABLES[kind], turn, args.seconds)
                )
        for name, turns in costs.items():
            print(f"{kind:12} {name:16} {'  '.join(turns[args.warm_ups :])}", flush=True)


if __name__ == "__main__":
    main()
