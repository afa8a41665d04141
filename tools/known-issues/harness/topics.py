"""Adds a real Kafka broker to maps.py. Its jars come from $KAFKA_CLASSPATH, which run.py sets."""

import json
import os
import socket
import subprocess as sp
import time
from pathlib import Path
from typing import Callable, Iterable, NamedTuple

from .maps import BIN, PORT, load, node, serve, start, started

BROKER = f"127.0.0.1:{PORT + 50}"
SERVICE_PORT = PORT + 40
SPACE = ["--cluster", f"127.0.0.1:{PORT}", "--space", "s"]
SETTINGS = f"""process.roles=broker,controller
node.id=1
controller.quorum.voters=1@127.0.0.1:{PORT + 51}
listeners=PLAINTEXT://{BROKER},CONTROLLER://127.0.0.1:{PORT + 51}
controller.listener.names=CONTROLLER
log.dirs=broker
log.cleaner.dedupe.buffer.size=8000000
log.cleaner.backoff.ms=500
offsets.topic.replication.factor=1
offsets.topic.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=1
group.initial.rebalance.delay.ms=0
authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
allow.everyone.if.no.acl.found=true
"""
ORDERS = """import blackboard.api.*;
public class Orders implements Program {
  record Order(long id, long seq) {}
  public void define(Rules rules) { rules.bag(Order.class, rules.hashed(Long.class), Order::id); }
}"""


class Record(NamedTuple):
    partition: int
    millis: int
    key: object
    value: str


def now() -> int:
    return int(time.time() * 1000)


def within(seconds: float, condition: Callable[[], object]) -> bool:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if condition():
            return True
        time.sleep(0.3)
    return False


def until(what: str, condition: Callable[[], object], seconds: float = 90) -> None:
    if not within(seconds, condition):
        for log in Path().glob("*.log"):
            print("---", log, log.read_text()[-600:])
        raise RuntimeError(f"waited in vain until {what}")


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Kafka:
    """Starts a node and a broker."""

    def __init__(self, more_settings: str = "", node_options: tuple = ()) -> None:
        pid = node(options=node_options).pid
        until("the node listens", lambda: listens(PORT))
        java = [os.readlink(f"/proc/{pid}/exe"), "-Xmx600m", "-XX:TieredStopAtLevel=1"]
        java += ["-XX:+UseSerialGC", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"]
        java += ["-cp", os.environ["KAFKA_CLASSPATH"]]
        self.java = java
        self.start_broker("broker", SETTINGS + more_settings, PORT + 50)
        client = [*java, Path(__file__).with_name("Topics.java"), BROKER]
        self.client = sp.Popen(client, stdin=sp.PIPE, stdout=sp.PIPE, text=True)
        started.append(self.client)

    def start_broker(self, name: str, settings: str, port: int) -> None:
        file = Path(name + ".properties")
        file.write_text(settings)
        storage = ["kafka.tools.StorageTool", "format", "-t", "YmxhY2tib2FyZC10ZXN0cw"]
        sp.run([*self.java, *storage, "-c", file], check=True, capture_output=True)
        with open(name + ".log", "w") as log:
            started.append(sp.Popen([*self.java, "kafka.Kafka", file], stdout=log, stderr=log))
        until("the broker listens", lambda: listens(port))

    def ask(self, *words: object) -> int:
        print(" ".join(map(str, words)), file=self.client.stdin, flush=True)
        return int(self.client.stdout.readline())

    def send(self, topic: str, records: Iterable[Record], how: str = "plain") -> None:
        words = (f"{it.partition}:{it.millis}:{it.key}:{it.value.encode().hex()}" for it in records)
        self.ask("send", topic, how, *words)

    def has_read(self, count: int, group: str) -> bool:
        return self.ask("committed", group) >= count


def blackboard(*words: object) -> str:
    command = start(None, "blackboard", *words, *SPACE)
    said = command.communicate(timeout=120)[0]
    if command.returncode:
        raise RuntimeError(f"{words[0]}: {said}")
    return said


def deploy_orders() -> None:
    Path("Orders.java").write_text(ORDERS)
    blackboard("deploy", "Orders.java")


def order(key: int, seq: int) -> str:
    return json.dumps({"id": key, "seq": seq})


def connector(direction: str, topic: str, mb: int = 512) -> sp.Popen:
    """Its group and its log are named after the topic."""
    words = ["--kafka", BROKER, "--type", "Order", "--topic", topic, "--group", topic]
    return start(f"{topic}.log", "blackboard", "kafka", direction, *words, *SPACE, mb=mb)


def serve_town() -> sp.Popen:
    load(Path(BIN).parent / "examples/town.osm")
    return serve()


def follow(topic: str, *more: object, port: int = SERVICE_PORT) -> sp.Popen:
    """Starts Meridian's reader. Its group and its log are named after the topic."""
    words = ["--url", f"http://127.0.0.1:{port}", "--kafka", BROKER, "--topic", topic]
    return start(f"{topic}.log", "meridian", "traffic", *words, "--group", topic, *more)
