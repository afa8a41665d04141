#!/usr/bin/env python3
# Meridian's Kafka reader feeds a space of the release in $OLD. A topic and its readers' topic lose
# their ends together, while the group keeps its offset. Passes if the reader stops, or applies the
# new row that gets a lost offset. CONTROL=1 lets the readers' topic lose nothing.

import os
import subprocess
from pathlib import Path

from harness import maps
from harness.maps import BIN, CONTROL, PORT, judge, ok, say, started
from harness.topics import Kafka, Record, follow, listens, now, serve_town, until


def main() -> bool:
    maps.BIN = os.environ["OLD"]
    kafka = Kafka()
    broker = next(it for it in started if "kafka.Kafka" in it.args)
    serve_town()
    maps.BIN = BIN
    kafka.ask("create", "rows", 1)

    def has_stopped_before(end: int, *rows: str) -> bool:
        kafka.send("rows", [Record(0, now(), "edge", it) for it in rows])
        reader = follow("rows")
        until("the reader is done", lambda: reader.poll() or kafka.has_read(end, "rows"))
        has_stopped = reader.poll() is not None
        reader.terminate()
        reader.wait(60)
        return has_stopped

    assert not has_stopped_before(1, "4,7,111000")
    topics = ["rows"] if CONTROL else ["rows", "rows.readers"]
    logs = [Path(f"broker/{it}-0/{0:020}.log") for it in topics]
    sizes = {it: it.stat().st_size for it in logs}
    assert not has_stopped_before(2, "4,7,222000")
    broker.kill()
    broker.wait()
    for log, size in sizes.items():
        os.truncate(log, size)
    with open("broker.log", "a") as output:
        started.append(subprocess.Popen(broker.args, stdout=output, stderr=output))
    until("the broker listens", lambda: listens(PORT + 50))
    if has_stopped_before(3, "7,4,333000", "4,7,444000"):
        assert "--reset-offsets" in Path("rows.log").read_text()
        return False
    ok("/v1/route?from=4&to=7")
    rows = ok("/v1/traffic")["rows"]
    say(rows)
    return [7, 4, 333000] not in rows


judge(main)
