"""What may become of a log that `kafka in` reads. It must go on exactly, or always refuse."""

import itertools
import json
import os
import signal

from orders import Orders
from rig import Rig, require, until

COMPACT = ["cleanup.policy=compact", "segment.ms=100", "min.cleanable.dirty.ratio=0.001"]


def expiry(rig: Rig) -> None:
    orders = Orders(rig, "expiry")
    orders.order(100)
    orders.read_until(100)
    orders.admin("forget-group")
    orders.order(10)
    orders.read_until(110)
    orders.reset(0)
    orders.order(10)
    orders.read_until(120)

    orders.order(5)
    orders.admin("empty")
    orders.connector().require_refusal("deleted or lost")
    orders.admin("forget-group")
    orders.connector().require_refusal("deleted or lost")
    orders.reset(125)
    orders.order(1)
    orders.read_until(121)


def remade_topic(rig: Rig, name: str = "remade") -> None:
    orders = Orders(rig, name)
    orders.order(10)
    orders.read_until(10)
    orders.remake_topic()
    orders.order(5)
    orders.connector().require_refusal("made again")
    orders.reset(0)
    paused = orders.connector()
    orders.await_count(paused, 15)

    paused.child.send_signal(signal.SIGSTOP)
    orders.remake_topic()
    orders.order(30)
    paused.child.send_signal(signal.SIGCONT)
    paused.require_refusal("made again")
    orders.connector().require_refusal("made again")
    orders.reset(0)
    orders.read_until(45)


def lost_end(rig: Rig) -> None:
    """One reader is stopped and one paused, while each log loses 50 records and gains 80."""
    stopped, paused = both = Orders(rig, "cut-stopped"), Orders(rig, "cut-paused")
    readers, sizes = [], {}
    for orders in both:
        orders.order(50)
        segment = rig.folder / "broker" / f"{orders.name}-0" / f"{0:020}.log"
        sizes[segment] = segment.stat().st_size
        orders.order(50)
        readers.append(orders.connector())
        orders.admin("watch-group", 100)
    readers[0].stop(signal.SIGTERM)
    readers[1].child.send_signal(signal.SIGSTOP)
    rig.broker.stop()
    for segment, size in sizes.items():
        os.truncate(segment, size)
    rig.broker.start()
    rig.await_broker()
    stopped.order(80)
    paused.order(80)
    readers[1].child.send_signal(signal.SIGCONT)
    readers[1].require_refusal("lost the end")
    for orders in both:
        orders.connector().require_refusal("--to-offset 50")
        orders.reset(50)
        orders.read_until(180)


def compaction(rig: Rig) -> None:
    orders = Orders(rig, "compaction")
    orders.admin("configure", 0, *COMPACT)
    orders.order(10)
    orders.read_until(10)
    orders.order(1000)
    until("Kafka compacts", lambda: orders.order(1) or len(list(rig.dump(orders.name, 1))) < 500)
    orders.connector().require_refusal("compaction has deleted")
    orders.admin("configure", 0, "cleanup.policy=delete")
    orders.connector().require_refusal("compaction has deleted")
    orders.reset(10)
    orders.produce([{"key": -1, "number": -1}])
    reader = orders.connector()
    orders.await_count(reader, 1, "Order", "number=-1")
    require(reader.said("compaction has deleted"), "it passed the gap without a word")
    reader.stop(signal.SIGTERM)


def transactions(rig: Rig, name: str = "transactions") -> None:
    """Their markers and aborted records leave gaps too, which are no loss."""
    orders = Orders(rig, name)

    def transact(keys: list[str]) -> None:
        lines = (f"{key}\t{json.dumps({'key': 1, 'number': 1})}" for key in keys)
        rig.produce(orders.name, lines, "transact")

    transact(["a"])
    orders.read_until(1)
    transact(["a", "abort", "abort", "a", "abort"])
    orders.read_until(3)
    orders.admin("configure", 0, "cleanup.policy=compact")
    transact(["a", "abort", "a"])
    require(not orders.read_until(5).said("compaction"), "a marker was taken for a loss")
    transact(["a"] * 50)
    orders.admin("configure", 0, *COMPACT)
    until("Kafka compacts", lambda: transact(["a"]) or len(list(rig.dump(orders.name, 1))) < 25)
    orders.connector().require_refusal("compaction has deleted")


def former_compaction(rig: Rig) -> None:
    """The topic is no longer compacted, and an aborted transaction leaves a wider gap."""
    orders = Orders(rig, "former")
    orders.order(1)
    orders.read_until(1)
    orders.produce({"key": key, "number": 0} for key in [*range(100, 1100), 1099])
    orders.admin("configure", 0, *COMPACT)
    keys = itertools.count(2000)

    def is_compacted() -> bool:
        orders.produce([{"key": next(keys), "number": 0}])
        return sum(it[0] == "1099" for it in rig.dump(orders.name, 1)) == 1

    until("Kafka compacts", is_compacted)
    orders.admin("configure", 0, "cleanup.policy=delete")
    lines = [f'{key}\t{{"key":1,"number":1}}' for key in ["abort"] * 5 + ["a"]]
    rig.produce(orders.name, lines, "transact")
    orders.connector().require_refusal("compaction has deleted")


def old_markers(shared: Rig) -> None:
    """Kafka has forgotten their producer, and could have compacted around them by now."""
    with shared.apart("forgetful") as rig:
        rig.start_broker(
            "producer.id.expiration.ms=5000\nproducer.id.expiration.check.interval.ms=500"
        )
        orders = Orders(rig, "markers")
        orders.admin("configure", 0, "cleanup.policy=compact")
        orders.order(1)
        orders.read_until(1)
        rig.produce(orders.name, ['a\t{"key":1,"number":1}'], "transact")
        orders.admin("await-no-producers")
        orders.read_until(2)


def emptied_batch(rig: Rig) -> None:
    """Compaction deletes only a producer's lone record, whose empty batch looks like a marker."""
    orders = Orders(rig, "emptied")
    rig.produce(orders.name, ['0\t{"key":0,"number":0}'], "transact")
    orders.read_until(1)
    orders.admin("configure", 0, *COMPACT)
    orders.produce([{"key": 100, "number": -1}])
    keys = itertools.count(100)

    def is_compacted() -> bool:
        orders.produce([{"key": next(keys), "number": 0}])
        return not any("-1" in it[1] for it in rig.dump(orders.name, 1))

    until("Kafka compacts", is_compacted)
    reader = orders.connector()
    until("it stops or reads", lambda: reader.child.poll() or orders.count() > 1)
    require(reader.said("compaction has deleted"), "it passed the gap without a word")


def added_partition(rig: Rig) -> None:
    orders = Orders(rig, "added")
    orders.order(10)
    reader = orders.connector()
    orders.await_count(reader, 10)
    orders.admin("grow", 2)
    orders.order(50)
    orders.await_count(reader, 60)
    reader.stop(signal.SIGTERM)
    orders.admin("grow", 3)
    orders.order(50)
    orders.admin("empty", 2)
    orders.connector().require_refusal("unread records of added-2")


def growth(rig: Rig) -> None:
    """Keys move to the added partition and between the old ones, behind a backlog of one key."""
    orders = Orders(rig, "growth", 2)

    def load(keys: list[int] | range, kilos: int) -> None:
        orders.produce({"key": key, "load": {"kilos": kilos}} for key in keys)

    load([-1] * 100_000, 0)
    load(range(100), 1)
    orders.admin("grow", 3)
    load(range(100), 2)
    readers = [orders.connector("in", "Van") for _ in range(2)]
    orders.admin("watch-group", 100_200)
    require(
        orders.blackboard("read", "Van", "--limit", 200).count('"kilos":2') == 100, "rows went back"
    )
    for reader in readers:
        reader.stop(signal.SIGTERM)
