#!/usr/bin/env python3
# A topic grows under a producer that places keys by a hash of its own. Each key has a record
# before and one after that. The producer pauses, as the manual advises, if only for a millisecond.
# Passes if each key's tuples are in order. CONTROL=1 leaves the pause out, and shows the bound.

import json
from zlib import adler32

from harness.maps import CONTROL, judge, say
from harness.topics import Kafka, Record, blackboard, connector, deploy_orders, now, order, until

KEYS = range(40)


def records(partitions: int, millis: int, seq: int) -> list[Record]:
    return [Record(adler32(b"%d" % it) % partitions, millis, it, order(it, seq)) for it in KEYS]


def main() -> bool:
    kafka = Kafka()
    deploy_orders()
    millis = now()
    kafka.ask("create", "orders", 4)
    kafka.send("orders", records(4, millis, 1))
    kafka.ask("grow", "orders", 5)
    kafka.send("orders", records(5, millis if CONTROL else millis + 1, 2))
    connector("in", "orders")
    until("all is read", lambda: kafka.has_read(2 * len(KEYS), "orders"))
    tuples = [json.loads(line) for line in blackboard("read", "Order").splitlines()]
    assert len(tuples) == 2 * len(KEYS)
    last = {it["id"]: it["seq"] for it in tuples}
    swapped = [key for key in KEYS if last[key] == 1]
    say("swapped keys:", swapped)
    return bool(swapped)


judge(main)
