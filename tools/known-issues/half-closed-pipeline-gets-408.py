#!/usr/bin/env python3
# A client pipelines 300 reads that each wait for a second, and closes its sending side at once.
# All should be answered. CONTROL=1 keeps it open.

import re
import socket

from harness.cluster import CONTROL, Cluster, Harness, main

READS = 300
PATH = "/v1/spaces/s/tuples/Note?id=1&wait_ms=1000"
HEAD = f"GET {PATH} HTTP/1.1\r\nHost: 127.0.0.1\r\n"
PROGRAM = """public record Note(long id) {}
public void define(Rules rules) { rules.bag(Note.class, rules.hashed(Long.class), Note::id); }"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        if c.deploy("s", PROGRAM, partitions=1)[0] != 200:
            raise Harness("the deploy failed")
        c.must("GET", PATH)
        with socket.create_connection(("127.0.0.1", c.port + 1), timeout=60) as link:
            link.sendall(
                (f"{HEAD}\r\n" * (READS - 1) + f"{HEAD}Connection: close\r\n\r\n").encode()
            )
            if not CONTROL:
                link.shutdown(socket.SHUT_WR)
            statuses = re.findall(rb"HTTP/1.1 (\d+)", link.makefile("rb").read())
        print(statuses.count(b"200"), "of", READS, "were served; the last status:", statuses[-1:])
        return statuses != [b"200"] * READS


main(test)
