#!/usr/bin/env python3
# A client pipelines 600 writes of 100 kB to one node, and the other two stand still for 3 s.
# All should be served. CONTROL=1 leaves the stall out.

import contextlib
import http.client
import json
import socket
import threading
import time

from harness.nodes import CONTROL, PORT, cluster, deploy, healthy, need, run

WRITES = 600


def send(link: socket.socket) -> None:
    with contextlib.suppress(OSError):
        for count in range(WRITES):
            body = json.dumps([{"id": count % 100, "text": "x" * 100_000}])
            head = f"Host: 127.0.0.1\r\nContent-Length: {len(body)}"
            link.sendall(f"POST /v1/spaces/s/tuples/Row HTTP/1.1\r\n{head}\r\n\r\n{body}".encode())


def main() -> bool:
    nodes = cluster(3)
    deploy(0, options=("--partitions", 1))
    need(healthy(0, 3), "not healthy")
    link = socket.create_connection(("127.0.0.1", PORT + 1), timeout=60)
    threading.Thread(target=send, args=(link,), daemon=True).start()
    replies = link.makefile("rb")
    for count in range(WRITES):
        status = 100
        while status < 200:
            status = int(replies.readline().split()[1])
            headers = http.client.parse_headers(replies)
        body = replies.read(int(headers["Content-Length"]))
        if status != 200:
            print("write", count, "got", status, body)
            assert status == 429
            return False
        if count == 20 and not CONTROL:
            nodes[2].pause()
            nodes[3].pause()
            time.sleep(3)
            nodes[2].resume()
            nodes[3].resume()
    return True


run(main)
