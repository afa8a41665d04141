#!/usr/bin/env python3
# flake8: noqa: E501
# Callers pipeline 300 long polls each and hang up. Their waits must end, and their connections close.
# CONTROL=1 pipelines 200.

import re
import socket
import time

from harness.cluster import CONTROL, Cluster, Harness, main


def test(folder):
    with Cluster(folder, nodes=1, heap="160m") as c:

        def get(path, extra=""):
            return f"GET /v1/spaces/s/{path} HTTP/1.1\r\nHost: localhost\r\n{extra}\r\n".encode()

        def two_counts():
            with socket.create_connection(("127.0.0.1", c.port + 1), 30) as s:
                s.sendall(get("tuples/J/count") + get("tuples/J/count", "Connection: close\r\n"))
                return re.findall(rb"HTTP/1.1 (\d+)", s.makefile("rb").read())

        c.deploy(
            "s",
            "record J(long id) {} public void define(Rules r) { r.bag(J.class, r.hashed(Long.class), J::id); }",
            2,
        )
        cursor = c.must("POST", "/v1/spaces/s/tuples/J/watch")["cursor"]
        if two_counts() != [b"200"] * 2:
            raise Harness("no pipelining")
        for _ in range(40):
            with socket.create_connection(("127.0.0.1", c.port + 1), 30) as s:
                s.sendall(get(f"watches/{cursor}?wait_ms=600000") * (200 if CONTROL else 300))
                time.sleep(0.2)
        time.sleep(20)
        figures = dict(
            re.findall(
                r'^blackboard_(http_connections|memory_bytes{use="replies"}) (\S+)',
                c.must("GET", "/metrics"),
                re.M,
            )
        )
        got = two_counts()
        print(figures, got)
        return got != [b"200"] * 2 or float(figures["http_connections"]) > 5


main(test)
