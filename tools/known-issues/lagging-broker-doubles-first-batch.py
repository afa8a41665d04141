#!/usr/bin/env python3
# A topic is made anew while a second broker gets its metadata late. New groups of `kafka in` start,
# and by chance one asks that broker for the topic's id. Passes if each record is stored once, also
# after a reset that a reader asks for. CONTROL=1 delays nothing.

import socket
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from threading import Event, Thread

from harness.maps import CONTROL, PORT, judge, say, start
from harness.topics import BROKER, SETTINGS, SPACE, Kafka, Record, blackboard, deploy_orders
from harness.topics import now, order, until, within

GROUPS, RECORDS = [f"group{it}" for it in range(4)], 30
RELAY_PORT, SECOND_PORT = PORT + 60, PORT + 52
FETCH = b"\0\1"
BEHIND_RELAY = f"""broker.session.timeout.ms=300000
controller.quorum.voters=1@127.0.0.1:{RELAY_PORT}
advertised.listeners=PLAINTEXT://{BROKER},CONTROLLER://127.0.0.1:{RELAY_PORT}
"""
SECOND = f"""process.roles=broker
node.id=2
listeners=PLAINTEXT://127.0.0.1:{SECOND_PORT}
advertised.listeners=PLAINTEXT://127.0.0.1:{SECOND_PORT}
log.dirs=second
"""
flowing = Event()


def carry(source: socket.socket, sink: socket.socket, asks: bool) -> None:
    with suppress(OSError), sink:
        while data := source.recv(65536):
            if asks and data[4:6] == FETCH:
                flowing.wait()
            sink.sendall(data)


def relay(door: socket.socket) -> None:
    """Stands before the controller, and can hold up the fetches by which a broker follows it."""
    while True:
        near = door.accept()[0]
        with suppress(OSError):
            far = socket.create_connection(("127.0.0.1", PORT + 51))
            for ends in (near, far, True), (far, near, False):
                Thread(target=carry, args=ends, daemon=True).start()


def reader(group: str) -> subprocess.Popen:
    words = ["--kafka", BROKER, "--type", "Order", "--topic", "orders", "--group", group]
    return start(f"{group}.log", "blackboard", "kafka", "in", *words, *SPACE, mb=256)


def send(kafka: Kafka, count: int, wave: int) -> None:
    kafka.send("orders", [Record(0, now(), it, order(it, wave)) for it in range(count)])


def main() -> bool:
    flowing.set()
    Thread(
        target=relay, args=[socket.create_server(("127.0.0.1", RELAY_PORT))], daemon=True
    ).start()
    kafka = Kafka(BEHIND_RELAY)
    deploy_orders()
    kafka.ask("create", "orders", 1)
    send(kafka, 1, wave=1)
    # The first broker so gets the groups and the readers' own topic.
    first = reader("first")
    until("the old topic is read", lambda: kafka.has_read(1, "first"))
    first.kill()
    kafka.start_broker("second", SETTINGS + BEHIND_RELAY + SECOND, SECOND_PORT)
    time.sleep(5)
    if not CONTROL:
        flowing.clear()
    time.sleep(2)
    kafka.ask("delete", "orders")
    kafka.ask("create-on", "orders", 1)
    send(kafka, RECORDS, wave=2)
    readers = {group: reader(group) for group in GROUPS}
    within(40, lambda: all(kafka.has_read(RECORDS, group) for group in GROUPS))
    flowing.set()
    time.sleep(5)
    send(kafka, 1, wave=3)
    for group, process in readers.items():
        until(
            "it reads on or ends",
            lambda: process.poll() is not None or kafka.has_read(RECORDS + 1, group),
        )
        if process.poll() is not None:
            said = Path(f"{group}.log").read_text()
            say(group, said[-400:])
            assert "--reset-offsets --to-earliest" in said
            kafka.ask("rewind", group, "orders")
            reader(group)
            until("it reads on", lambda: kafka.has_read(RECORDS + 1, group))
    stored = int(blackboard("count", "Order", "seq=2").split()[-1])
    say(stored, "tuples, where each of", len(GROUPS), "groups has read", RECORDS, "records")
    return stored != len(GROUPS) * RECORDS


judge(main)
