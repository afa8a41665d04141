#!/usr/bin/env python3
# An HTTP take without an idempotency key reads a large row slowly, while a write replaces the row.
# Its reply must arrive whole. CONTROL=1 writes another row.

import http.client
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness.one_node import CONTROL, PORT, deploy, judge, node, write

ROW = {"id": 1, "text": "x" * 12_000_000}


def main() -> bool:
    node()
    deploy("s", "record Doc(long id, String text) {}", "rules.table(Doc.class, ids, Doc::id);", 1)
    write("s", "Doc", [ROW])
    taker = http.client.HTTPConnection("127.0.0.1", PORT + 1, timeout=30)
    taker.connect()
    taker.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    taker.request("POST", "/v1/spaces/s/tuples/Doc/take?id=1")
    reply = taker.getresponse()
    assert reply.status == 200
    newer = {"id": 2 if CONTROL else 1, "text": "newer"}
    written = ThreadPoolExecutor().submit(write, "s", "Doc", [newer])
    body = bytearray()
    try:
        while part := reply.read(100_000):
            body += part
            time.sleep(0.07)
    except (ConnectionError, http.client.IncompleteRead) as error:
        print(repr(error))
    written.result()
    print("the reply ended after", len(body), "bytes")
    if not body.rstrip().endswith(b"}"):
        return True
    assert json.loads(body)["tuples"] == [ROW]
    return False


judge(main)
