#!/usr/bin/env python3
# Two of three nodes are lost, the loss is accepted, and the map is rebuilt. Passes if Meridian's
# Kafka reader then goes on in its group. CONTROL=1 rebuilds the map without a loss.

import json
from pathlib import Path

from harness.maps import BIN, CONTROL, PORT, judge, load, say, start
from harness.topics import Kafka, Record, follow, now, serve_town, until

FIRST = f"127.0.0.1:{PORT}"


def cluster(*words: object) -> str | None:
    command = start(None, "blackboard", "cluster", *words, "--cluster", FIRST)
    said = command.communicate(timeout=120)[0]
    return None if command.returncode else said


def is_healthy() -> bool:
    said = cluster("status", "--json")
    status = said and json.loads(said[said.index("{") :])
    return bool(status) and status["healthy"] and len(status["nodes"]) == 3


def main() -> bool:
    kafka = Kafka()
    others = []
    for n in 1, 2:
        words = ["--data", f"n{n}", "--listen", f"127.0.0.1:{PORT + 2 * n}", "--id", n + 1]
        others.append(start(f"n{n}.log", "blackboard", "node", *words, "--join", FIRST))
    until("the cluster has formed", is_healthy)
    serve_town()
    until("the map is replicated", is_healthy)
    kafka.ask("create", "rows", 1)
    kafka.send("rows", [Record(0, now(), "edge", "4,7,111000")])
    reader = follow("rows")
    until("the first row is read", lambda: kafka.has_read(1, "rows"))
    reader.terminate()
    reader.wait(60)
    if not CONTROL:
        for node in others:
            node.kill()
        until("the removal", lambda: cluster("remove", 2, 3, "--accept-data-loss") is not None)
    load(Path(BIN).parent / "examples/town.osm", "--replace")
    kafka.send("rows", [Record(0, now(), "edge", "4,7,222000")])
    reader = follow("rows")
    until("it ends or catches up", lambda: reader.poll() is not None or kafka.has_read(2, "rows"))
    said = Path("rows.log").read_text()
    say("exit", reader.poll(), said)
    assert reader.poll() is None or "--group" in said
    return reader.poll() is not None


judge(main)
