#!/usr/bin/env python3
"""Times both connectors from their start, on a backlog of small records. The broker, three nodes
and the connector share this machine. JAVA_HOME must name a JDK 25."""

import argparse
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from events import connector
from rig import HERE, Rig, require, say


def cpu_seconds(*pids: int) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for pid in pids]
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def measure(rig: Rig, direction: str, topic: str, records: int) -> None:
    """The clock runs from the first record that has moved to the last."""
    process = connector(rig, direction, direction, "Position", topic, "--group", direction)
    parts = {"connector": [process.child.pid], "nodes": rig.node_pids()}
    parts["broker"] = [rig.broker.child.pid]
    watch = ("watch-group", direction) if direction == "in" else ("watch-topic", topic)
    with subprocess.Popen(map(str, rig.topics(*watch, records)), stdout=subprocess.PIPE) as moved:
        samples = [
            (time.monotonic(), int(line), {name: cpu_seconds(*it) for name, it in parts.items()})
            for line in moved.stdout or []
        ]
    process.stop(signal.SIGTERM)
    began, _, before = [it for it in samples if it[1] == samples[0][1]][-1]
    ended, _, after = samples[-1]
    count = records - samples[0][1]
    costs = [f"{name} {(after[name] - before[name]) / count * 1e6:.2f}" for name in parts]
    say(f"{direction}: {count / (ended - began):,.0f} a second; µs of CPU each: {', '.join(costs)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--bin", type=Path, default=HERE.parent.parent, help="the launchers' folder")
    add("--records", type=int, default=10_000_000)
    add("--keys", type=int, default=100_000)
    add("--partitions", type=int, default=12, help="of the space, and of each topic")
    add("--memory", type=int, default=7500, help="the nodes' megabytes in all")
    options = parser.parse_args()
    rig = Rig(options.bin.resolve(), Path(tempfile.mkdtemp(prefix="kafka-bench-")))
    try:
        rig.start_broker()
        rig.start_cluster(3, options.memory)
        space = ["--space", "echo"]
        rig.blackboard("deploy", *space, "--partitions", options.partitions, HERE / "Echo.java")
        rig.admin("create", "source,sink", options.partitions)
        line = '{0}\t{{"vehicle":{0},"at":{1},"speed":50}}'.format
        rig.produce("source", (line(i * 7919 % options.keys, i) for i in range(options.records)))
        for direction, topic, stored in (("in", "source", options.records), ("out", "sink", 0)):
            measure(rig, direction, topic, options.records)
            count = int(rig.blackboard("count", "Position", *space))
            require(count == stored, f"the bag has {count} tuples")
        last: dict[str, int] = {}
        for count, (key, text) in enumerate(rig.dump("sink", options.records), 1):
            at = int(text.split(":")[2].split(",")[0])
            require(at > last.get(key, -1), "a record is doubled or out of order")
            last[key] = at
        require(count == options.records, f"the topic has {count} records")
    finally:
        rig.close()
    shutil.rmtree(rig.folder)


if __name__ == "__main__":
    main()
