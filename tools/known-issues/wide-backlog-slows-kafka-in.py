#!/usr/bin/env python3
# New groups read a backlog in 200 partitions: one with 0.5.0, whose bin folder is $OLD, and one
# with this release. Passes if this takes under half as long again, which it can by chance.
# CONTROL=1 uses 0.5.0 both times.

import os
import shutil
import subprocess
import time

from harness import maps
from harness.maps import BIN, CONTROL, PORT, judge, node, say, start, started
from harness.topics import BROKER, SPACE, Kafka, Record, deploy_orders, listens, now, order, until

PARTITIONS, RECORDS, AT_ONCE = 200, 1_000_000, 100_000


def end(process: subprocess.Popen) -> None:
    process.kill()
    process.wait()


def seconds_to_read(kafka: Kafka, release: str, group: str) -> float:
    maps.BIN = release
    shutil.rmtree("n0", ignore_errors=True)
    its_node = node()
    until("the node listens", lambda: listens(PORT))
    deploy_orders()
    began = time.monotonic()
    words = ["--kafka", BROKER, "--type", "Order", "--topic", "orders", "--group", group]
    reader = start(f"{group}.log", "blackboard", "kafka", "in", *words, *SPACE, mb=1000)
    until("the backlog is read", lambda: kafka.has_read(RECORDS, group), 400)
    seconds = time.monotonic() - began
    end(reader)
    end(its_node)
    return seconds


def main() -> bool:
    kafka = Kafka()
    end(started[0])
    kafka.ask("create", "orders", PARTITIONS)
    for first in range(0, RECORDS, AT_ONCE):
        ids = range(first, first + AT_ONCE)
        kafka.send("orders", (Record(it % PARTITIONS, now(), it, order(it, 0)) for it in ids))
    old = seconds_to_read(kafka, os.environ["OLD"], "old")
    new = seconds_to_read(kafka, os.environ["OLD"] if CONTROL else BIN, "new")
    say(f"0.5.0 took {old:.1f} s, and then the second reader {new:.1f} s")
    return new > 1.5 * old


judge(main)
