"""The replicas of a log differ, since each compacts in its own time, or a broker's name is gone."""

import signal
import time
from pathlib import Path

from log_mishaps import COMPACT
from orders import Orders
from rig import Process, Rig, require, until
from stale_broker import MetadataRelay, count_brokers, start_brokers

SELECTOR = "replica.selector.class=org.apache.kafka.common.replica.RackAwareReplicaSelector"


def start_unlike_brokers(rig: Rig) -> Process:
    """Only the second one compacts. Returns that."""
    first = f"log.cleaner.backoff.ms=3600000\nbroker.rack=first\n{SELECTOR}"
    second = "log.cleaner.backoff.ms=500\nbroker.rack=second"
    start_brokers(rig, MetadataRelay(rig.ports[2]), first, second)
    return rig.processes[-1]


def produce_twice_and_compact(orders: Orders, keys: range) -> None:
    def size(broker: str) -> int:
        files = Path(orders.rig.folder, broker, orders.name + "-0").glob("*.log")
        return sum(it.stat().st_size for it in files if it.exists())

    orders.produce({"key": key, "number": number} for key in keys for number in (0, 1))
    time.sleep(1)
    orders.admin("configure", 0, *COMPACT)
    orders.produce([{"key": keys.stop, "number": 0}])
    until("the second broker compacts", lambda: size("second") < 0.7 * size("broker"))


def compacted_follower(shared: Rig) -> None:
    """What the leader still has does not make a gap harmless."""
    with shared.apart("follower") as rig:
        start_unlike_brokers(rig)
        orders = Orders(rig, "follower", 0)
        orders.admin("create-on", 1, "1", "2")
        orders.order(1)
        orders.read_until(1)
        produce_twice_and_compact(orders, range(100, 1100))
        orders.connector(settings="client.rack=second").require_refusal("compaction has deleted")


def uncompacted_successor(shared: Rig) -> None:
    """A reader stops in a backlog, at a gap where the next leader still has a record."""
    with shared.apart("successor") as rig:
        second, keys = start_unlike_brokers(rig), 500_000
        orders = Orders(rig, "successor", 0)
        orders.admin("create-on", 1, "2", "1")
        rig.admin("create-on", orders.name + ".readers", 1, "1")
        rig.admin("configure", orders.name + ".readers", 0, "cleanup.policy=compact")
        produce_twice_and_compact(orders, range(keys))
        reader = orders.connector("in", "Offer")
        orders.await_count(reader, 1, "Offer")
        reader.stop()
        require(orders.count("Offer") < keys, "the reader was too fast for this case")
        second.stop(signal.SIGTERM)
        until("the second broker has left", lambda: count_brokers(rig) == 1)
        orders.await_count(orders.connector("in", "Offer"), keys + 1, "Offer")


def vanished_name(rig: Rig) -> None:
    """The name that --kafka gives no longer resolves when the first bad record comes."""
    orders = Orders(rig, "vanished")
    hosts = orders.folder / "hosts"
    hosts.write_text("127.0.0.1 localhost kafka.test\n")
    reader = orders.connector(
        *("in", "Order", "--kafka", rig.kafka[1].replace("127.0.0.1", "kafka.test")),
        BLACKBOARD_JAVA_OPTS=f"-Djdk.net.hosts.file={hosts} -Dsun.net.inetaddr.ttl=0",
    )
    orders.order(1)
    orders.await_count(reader, 1)
    hosts.write_text("127.0.0.1 localhost\n")
    rig.produce(orders.name, ["1\tno JSON"])
    orders.order(1)
    orders.await_count(reader, 2)
