#!/usr/bin/env python3
# Meridian's Kafka reader feeds a space of the release in $OLD, and dies before it hears that its
# row is saved. Another feed overwrites the row. Passes if a successor that comes 13 minutes later
# leaves it so. CONTROL=1 has it come at once.

import os
import socket
import time
from contextlib import suppress
from threading import Event, Thread

from harness import maps
from harness.maps import BIN, CONTROL, PORT, judge, ok, say
from harness.topics import SERVICE_PORT, Kafka, Record, follow, now, serve_town, until

LINK_PORT = PORT + 60
has_lost_receipt = Event()


def carry(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(8192):
            if b'"runs"' in data:
                has_lost_receipt.set()
                return
            sink.sendall(data)


def link(door: socket.socket) -> None:
    while True:
        near = door.accept()[0]
        far = socket.create_connection(("127.0.0.1", SERVICE_PORT))
        for ends in (near, far), (far, near):
            Thread(target=carry, args=ends, daemon=True).start()


def main() -> bool:
    maps.BIN = os.environ["OLD"]
    kafka = Kafka()
    serve_town()
    maps.BIN = BIN
    Thread(target=link, args=[socket.create_server(("127.0.0.1", LINK_PORT))], daemon=True).start()
    kafka.ask("create", "rows", 1)
    kafka.send("rows", [Record(0, now(), "4,7", "4,7,111000")])
    first = follow("rows", port=LINK_PORT)
    until("the row is saved", has_lost_receipt.is_set)
    first.kill()
    ok("/v1/traffic", "4,7,222000")
    time.sleep(0 if CONTROL else 13 * 60)
    follow("rows")
    until("the successor catches up", lambda: kafka.has_read(1, "rows"))
    ok("/v1/route?from=4&to=7")
    rows = ok("/v1/traffic")["rows"]
    say(rows)
    return [4, 7, 222000] not in rows


judge(main)
