"""Backlogs that, once unpacked, are several times the heap of the `kafka in` that reads them."""

import json
import signal

from orders import Orders
from rig import Rig, require, until


def read_backlog(orders: Orders, count: int, text_bytes: int) -> None:
    text = "x" * text_bytes
    lines = (f"{it}\t{json.dumps({'key': it, 'text': text})}" for it in range(count))
    orders.rig.produce(orders.name, lines, "compress")
    read_all(orders, count)


def read_all(orders: Orders, count: int) -> None:
    reader = orders.connector("in", "Paper", BLACKBOARD_JAVA_OPTS="-Xmx128m")
    watcher = orders.rig.spawn(orders.name, *orders.rig.topics("watch-group", orders.name, count))
    until("all is read", lambda: reader.require_alive() or watcher.child.poll() == 0, 600)
    reader.stop(signal.SIGTERM)
    require(not reader.said("set aside"), "a good record was rejected")


def large_records(rig: Rig) -> None:
    read_backlog(Orders(rig, "documents", 48), 4000, 100_000)


def oversized_records(rig: Rig) -> None:
    """The heap has no room for a record of each partition."""
    orders = Orders(rig, "books", 200)
    padded = json.dumps({"key": 0, "text": ""}) + " " * 900_000
    rig.produce(orders.name, (f"{it}\t{padded}" for it in range(300)), "produce-in-turn")
    read_all(orders, 300)


def oversized_tuples(rig: Rig) -> None:
    """The same with compressed ones, of which Kafka's consumer keeps unpacked copies."""
    read_backlog(Orders(rig, "tomes", 200), 600, 900_000)


def many_partitions(rig: Rig) -> None:
    read_backlog(Orders(rig, "wide", 100), 600_000, 200)
