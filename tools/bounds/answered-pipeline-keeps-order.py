#!/usr/bin/env python3
# A client pipelines 9,000 writes behind a poll, and closes its sending side while the node is
# paused. It reads to the connection's end before its next write, which none of them may overwrite.
# CONTROL=1 writes without reading first, and they do.

import signal
import socket
import time
from contextlib import suppress

from harness.one_node import CONTROL, ENV, PORT, deploy, judge, node, read, write

POLL = b"GET /v1/spaces/s/tuples/Row?id=9&wait_ms=1500 HTTP/1.1\r\nHost: localhost\r\n\r\n"
WRITE = (
    b"POST /v1/spaces/s/tuples/Row HTTP/1.1\r\nHost: localhost\r\n"
    b'Content-Type: application/json\r\nContent-Length: 16\r\n\r\n[{"id":1,"n":1}]'
)


def main() -> bool:
    ENV["BLACKBOARD_JAVA_OPTS"] += " -Xmx512m"
    process = node()
    deploy("s", "record Row(long id, long n) {}", "rules.table(Row.class, ids, Row::id);", 2)
    for _ in range(3):
        write("s", "Row", [{"id": 1, "n": 0}])
        with socket.create_connection(("127.0.0.1", PORT + 1), timeout=120) as client:
            client.sendall(POLL + WRITE * 9000)
            time.sleep(0.15)
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.3)
            client.shutdown(socket.SHUT_WR)
            time.sleep(1)
            process.send_signal(signal.SIGCONT)
            if CONTROL:
                write("s", "Row", [{"id": 1, "n": 2}])
            with suppress(ConnectionError):
                client.makefile("rb").read()
            if not CONTROL:
                write("s", "Row", [{"id": 1, "n": 2}])
        time.sleep(0.6)
        if read("s", "Row", "id=1")[0]["n"] != 2:
            return True
    return False


judge(main)
