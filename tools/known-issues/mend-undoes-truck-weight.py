#!/usr/bin/env python3
# Each writer owns ten edges. After every reply it looks them up for the truck, which must show what
# it has just sent. The services are paused in turn. CONTROL=1 pauses none. It may pass by chance.

import json
import random
import signal
import threading
import time
from pathlib import Path

from harness.services import CONTROL, call, healthy, judge, load, node, say, serve

WRITERS = 12
SERVICES = 3
SECONDS = 150


def write(writer: int, wrong: list) -> None:
    edges = [(tail, tail + 1) for tail in range(10 * writer + 1, 10 * writer + 11)]
    lookups = json.dumps([{"from": tail, "to": head} for tail, head in edges])
    for weight in range(10_000, 10**6):
        rows = "\n".join(f"{tail},{head},{weight}" for tail, head in edges)
        while (
            call(random.randrange(SERVICES), "/v1/traffic", rows, key=f"{writer}-{weight}")[0]
            != 200
        ):
            time.sleep(0.1)
        for _ in range(random.choice([1, 1, 4])):
            status, reply = call(random.randrange(SERVICES), "/v1/routes?profile=truck", lookups)
            times = {route["time"] for route in reply["routes"]} if status == 200 else {weight}
            if times != {weight}:
                wrong.append(f"{times} after {weight} was confirmed")


def main() -> bool:
    ids = range(1, 10 * WRITERS + 2)
    Path("road.osm").write_text(
        '<osm version="0.6">'
        + "".join(f'<node id="{i}" lat="45" lon="{7 + i / 1000}"/>' for i in ids)
        + '<way id="1">'
        + "".join(f'<nd ref="{i}"/>' for i in ids)
        + '<tag k="highway" v="residential"/></way></osm>'
    )
    node()
    healthy(1)
    load("road.osm", "--profile", "truck")
    services = [serve(i) for i in range(SERVICES)]
    wrong = []
    for writer in range(WRITERS):
        threading.Thread(target=write, args=(writer, wrong), daemon=True).start()
    end = time.time() + SECONDS
    while not wrong and time.time() < end:
        paused = random.choice(services)
        if not CONTROL:
            paused.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(1, 3))
        paused.send_signal(signal.SIGCONT)
        time.sleep(random.uniform(0.2, 2))
    say(wrong[:3])
    return bool(wrong)


judge(main)
