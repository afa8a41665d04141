#!/usr/bin/env python3
# A service stands still when it has saved a row of the Kafka reader, but not yet its place.
# Another feed overwrites the row, and a backup is taken. Passes if the row stays so once the reader
# has caught up with the restored space. CONTROL=1 lets the service save the place too.

import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from harness.maps import BIN, CONTROL, PORT, judge, load, ok, say, serve, start, started
from harness.topics import Kafka, Record, follow, listens, now, until

FIRST_WEIGHT, OTHER_FEEDS_WEIGHT = 100_000, 222_000
AT_NODE = -39


def operate(*words: str) -> None:
    command = start(None, "blackboard", *words, "--cluster", f"127.0.0.1:{PORT}")
    said = command.communicate(timeout=120)[0]
    assert command.returncode == 0, said


def node() -> subprocess.Popen:
    places = ["--data", "n1", "--listen", f"127.0.0.1:{PORT}", "--http", f"127.0.0.1:{PORT + 1}"]
    process = start("node.log", "blackboard", "node", *places, "--cores", 2, "--create")
    until("the node listens", lambda: listens(PORT))
    return process


def weight() -> int:
    ok("/v1/route?from=4&to=7", at=1)
    return next((row[2] for row in ok("/v1/traffic", at=1)["rows"] if row[:2] == [4, 7]), 0)


def place() -> int:
    ends = ok("/v1/spaces/meridian/tuples/FeedEnd", at=AT_NODE)["tuples"]
    return max((int(it["offset"]) for it in ends), default=0)


def stop_in_a_request(kafka: Kafka, service: subprocess.Popen) -> int:
    """Feels for the moment with one record after another, and gives their count."""
    delay = 0.02
    for count in range(1, 300):
        kafka.send("rows", [Record(0, now(), "4,7", f"4,7,{FIRST_WEIGHT + count}")])
        time.sleep(delay * random.uniform(0.7, 1.3))
        service.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        has_row, has_place = weight() == FIRST_WEIGHT + count, place() == count
        if has_row and has_place == CONTROL:
            return count
        delay *= 0.8 if has_row else 1.25
        service.send_signal(signal.SIGCONT)
        until("the row is read", lambda: kafka.has_read(count, "rows"))
    raise RuntimeError("the service never stopped at that moment")


def end(*processes: subprocess.Popen) -> None:
    for process in processes:
        process.kill()
        process.wait()


def main() -> bool:
    kafka = Kafka()
    end(started[0])
    first = node()
    load(Path(BIN).parent / "examples/town.osm", "--partitions", 2)
    service, other = serve(), serve(at=1)
    kafka.ask("create", "rows", 1)
    reader = follow("rows")
    count = stop_in_a_request(kafka, service)
    ok("/v1/traffic", f"4,7,{OTHER_FEEDS_WEIGHT}", at=1)
    operate("backup", "all.backup", "--space", "meridian")
    end(reader, service, other, first)
    shutil.rmtree("n1")
    node()
    operate("restore", "all.backup")
    serve(at=1)
    kafka.send("rows", [Record(0, now(), "1,2", "1,2,5000")])
    follow("rows", "--restored", port=PORT + 41)
    until("the reader catches up", lambda: kafka.has_read(count + 1, "rows"), 180)
    say("after", count, "records, the edge has", weight())
    return weight() != OTHER_FEEDS_WEIGHT


judge(main)
