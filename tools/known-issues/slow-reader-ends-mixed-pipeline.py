#!/usr/bin/env python3
# A client pipelines 30,000 requests, of which each hundredth is a write, and leaves the replies
# unread for 6 s. All should be served. CONTROL=1 sends only reads.

import http.client
import socket
import threading
import time
from contextlib import suppress

from harness.one_node import CONTROL, ENV, PORT, deploy, judge, node, write

READ = b"GET /v1/spaces/s/tuples/Row?id=2 HTTP/1.1\r\nHost: localhost\r\n\r\n"
WRITE = (
    b"POST /v1/spaces/s/tuples/Row HTTP/1.1\r\nHost: localhost\r\n"
    b'Content-Type: application/json\r\nContent-Length: 20\r\n\r\n[{"id":1,"text":""}]'
)


def send(link: socket.socket) -> None:
    with suppress(OSError):
        link.sendall((READ * 99 + (READ if CONTROL else WRITE)) * 300)


def main() -> bool:
    ENV["BLACKBOARD_JAVA_OPTS"] += " -Xmx512m"
    node()
    deploy("s", "record Row(long id, String text) {}", "rules.table(Row.class, ids, Row::id);", 2)
    write("s", "Row", [{"id": 2, "text": "x" * 4000}])
    link = socket.create_connection(("127.0.0.1", PORT + 1), timeout=60)
    threading.Thread(target=send, args=(link,), daemon=True).start()
    time.sleep(6)
    replies = link.makefile("rb")
    for count in range(30_000):
        status = int(replies.readline().split()[1])
        body = replies.read(int(http.client.parse_headers(replies)["Content-Length"]))
        if status != 200:
            print("request", count, "got", status, body)
            assert status == 429
            return True
    return False


judge(main)
