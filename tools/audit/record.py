"""The record: a folder with one file of JSON lines for each workload, and one for the faults."""

import json
import time
from collections import defaultdict

# Workloads are forked after this is set, so they share one clock that never steps.
EPOCH = time.time() - time.monotonic()


def now():
    return EPOCH + time.monotonic()


class Recorder:
    def __init__(self, folder, name):
        self.file = open(folder / f"{name}.jsonl", "ab", buffering=0)

    def add(self, op, **fields):
        event = {"op": op, **fields}
        line = json.dumps(event, separators=(",", ":"))
        # An append needs no lock, and the rush's threads would queue behind one.
        self.file.write(f"{line}\n".encode())
        return event


def read(folder):
    """The events by their op, each list in the order in which its events ended."""
    events = defaultdict(list)
    for path in sorted(folder.glob("*.jsonl")):
        with open(path) as lines:
            for event in map(json.loads, lines):
                events[event["op"]].append(event)
    return events
