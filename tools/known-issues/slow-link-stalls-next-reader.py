#!/usr/bin/env python3
# Meridian's Kafka reader dies while it sends a large batch. Its successor's link to the service
# carries 60 kB/s. Passes if that one saves any row within 70 s. CONTROL=1 makes it 500 kB/s.

import re
import socket
import time
from contextlib import suppress
from pathlib import Path
from threading import Event, Thread

from harness.maps import CONTROL, PORT, judge, say
from harness.topics import SERVICE_PORT, Kafka, Record, follow, now, serve_town, until, within

BYTES_A_SECOND = 500_000 if CONTROL else 60_000
LINK_PORT = PORT + 60
is_uploading = Event()


def carry(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(8192):
            length = re.search(rb"(?i)content-length: (\d+)", data)
            if length and int(length[1]) > 800_000:
                is_uploading.set()
            sink.sendall(data)
            if is_uploading.is_set():
                time.sleep(len(data) / BYTES_A_SECOND)
        sink.shutdown(socket.SHUT_WR)


def link(door: socket.socket) -> None:
    while True:
        near = door.accept()[0]
        far = socket.create_connection(("127.0.0.1", SERVICE_PORT))
        for ends in (near, far), (far, near):
            Thread(target=carry, args=ends, daemon=True).start()


def main() -> bool:
    kafka = Kafka()
    serve_town()
    Thread(target=link, args=[socket.create_server(("127.0.0.1", LINK_PORT))], daemon=True).start()
    kafka.ask("create", "speeds", 1)
    kafka.send("speeds", [Record(0, now(), "edge", "1,2,12.5\n" * 1100)] * 600)
    first = follow("speeds", "--speeds", port=LINK_PORT)
    assert is_uploading.wait(90), "the first reader sent no large batch"
    first.kill()
    time.sleep(2)
    offset = kafka.ask("committed", "speeds")
    reader = follow("speeds", "--speeds", port=LINK_PORT)
    until("it takes over", lambda: Path("speeds.log").read_text().count("Working on [speeds") > 1)
    has_moved = within(70, lambda: kafka.has_read(offset + 1, "speeds"))
    say(Path("speeds.log").read_text()[-900:])
    assert reader.poll() is None
    return not has_moved


judge(main)
