#!/usr/bin/env python3
"""Checks that profiles share one feed through faults: tools/profiles-storm.py BIN [SECONDS].

Each writer owns some rungs of a ladder. After every reply it looks them up for each profile, which
must show what it has just sent. Meanwhile services and nodes are paused and killed, a van is
loaded, and releases of the car's map open and close rungs to cars. PORT sets the first port.
"""

import collections
import json
import random
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "known-issues"))
from harness.services import call, healthy, judge, load, node, say, serve  # noqa: E402

WRITERS = 6
RUNGS_EACH = 6
RUNGS = WRITERS * RUNGS_EACH
SERVICES = 3
NODES = 3
SECONDS = int(sys.argv[2]) if len(sys.argv) > 2 else 180

profiles = ["truck"]
counts = collections.Counter()
wrong = []


def ladder() -> str:
    """Half the rungs, chosen anew each time, are for trucks alone. Any way round is very long."""

    def way(number: int, nodes: list, more: str = "") -> str:
        refs = "".join(f'<nd ref="{i}"/>' for i in nodes)
        return f'<way id="{number}">{refs}<tag k="highway" v="primary"/>{more}</way>'

    only_trucks = '<tag k="access" v="no"/><tag k="hgv" v="yes"/>'
    columns = range(RUNGS + 1)
    parts = [f'<node id="{1 + i}" lat="45" lon="{7 + i / 10}"/>' for i in columns]
    parts += [f'<node id="{101 + i}" lat="45.001" lon="{7 + i / 10}"/>' for i in columns]
    parts += [
        way(1 + i, [1 + i, 101 + i], random.choice(["", only_trucks]) if i < RUNGS else "")
        for i in columns
    ]
    parts += [way(200, [1 + i for i in columns]), way(201, [101 + i for i in columns])]
    Path("ladder.osm").write_text('<osm version="0.6">' + "".join(parts) + "</osm>")
    return "ladder.osm"


def write(writer: int) -> None:
    rungs = [(1 + i, 101 + i) for i in range(RUNGS_EACH * writer, RUNGS_EACH * (writer + 1))]
    lookups = json.dumps([{"from": tail, "to": head} for tail, head in rungs])
    expected = [0] * len(rungs)
    for weight in range(20_000, 200_000):
        # Rungs that are left alone show whether a release keeps their traffic.
        chosen = [i for i in range(len(rungs)) if not expected[i] or random.random() < 0.2**i]
        rows = "\n".join(f"{rungs[i][0]},{rungs[i][1]},{weight}" for i in chosen)
        status = 0
        while status != 200:
            service = random.randrange(SERVICES)
            status, reply = call(service, "/v1/traffic", rows, key=f"{writer}-{weight}")
            counts[f"write {status}"] += 1
            time.sleep(0 if status == 200 else 0.1)
        if reply["rejected"]:
            wrong.append(f"rejected: {reply}")
        for i in chosen:
            expected[i] = weight
        for profile in [*profiles, "car"]:
            service = random.randrange(SERVICES)
            status, reply = call(service, f"/v1/routes?profile={profile}", lookups)
            counts[f"lookup {status}"] += 1
            if status == 200:
                times = [route["time"] for route in reply["routes"]]
                is_car = profile == "car"
                if any(a != b and not (is_car and a > 400_000) for a, b in zip(times, expected)):
                    wrong.append(f"{profile} has {times} after {expected} was confirmed")


def release(end: float) -> None:
    Path("van.json").write_text('{"name": "van", "like": "truck"}')
    while time.time() < end:
        profile = random.choice(["car", "car", "truck"]) if "van" in profiles else "van.json"
        code, said = load("--replace", ladder(), "--profile", profile, must=False, timeout=600)
        counts[f"load {profile} {code}"] += 1
        if code:
            say(said[-300:])
        elif profile == "van.json":
            profiles.append("van")


def main() -> bool:
    nodes = [node(i, join=0 if i else None) for i in range(NODES)]
    healthy(NODES)
    load(ladder(), "--profile", "truck", "--partitions", 3)
    services = [serve(i) for i in range(SERVICES)]
    end = time.time() + SECONDS
    for writer in range(WRITERS):
        threading.Thread(target=write, args=(writer,), daemon=True).start()
    threading.Thread(target=release, args=(end,), daemon=True).start()
    while not wrong and time.time() < end:
        kind, group = random.choice([("service", services)] * 2 + [("node", nodes)])
        i = random.randrange(len(group))
        if random.random() < 0.7:
            counts[f"pause {kind}"] += 1
            group[i].send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(1, 3))
            group[i].send_signal(signal.SIGCONT)
        else:
            counts[f"kill {kind}"] += 1
            group[i].kill()
            group[i].wait()
            group[i] = serve(i) if kind == "service" else node(i, again=True)
            healthy(NODES)
        time.sleep(random.uniform(0.2, 2))
    say(dict(sorted(counts.items())), wrong[:3])
    if not counts["lookup 200"]:
        raise RuntimeError("no lookup was answered")
    return bool(wrong)


judge(main)
