#!/usr/bin/env python3
# An HTTP caller takes a tuple, and dies without reading the reply. Passes if the tuple is stored or
# in doubt. CONTROL=1 leases it instead.

import socket
import time

from harness.cluster import CONTROL, Cluster, main


PROGRAM = """record Job(long id) {}
public void define(Rules r) { r.bag(Job.class, r.hashed(Long.class), Job::id); }"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        assert c.deploy("s", PROGRAM, 1)[0] == 200
        c.write("s", "Job", [{"id": 4711}])
        verb = "lease?lease_ms=1000" if CONTROL else "take"
        with socket.create_connection(("127.0.0.1", c.port + 1)) as caller:
            caller.sendall(
                f"POST /v1/spaces/s/tuples/Job/{verb} HTTP/1.1\r\nHost: 127.0.0.1\r\n".encode()
            )
            caller.sendall(b"Content-Length: 0\r\n\r\n")
            time.sleep(3)
        time.sleep(5)
        code, in_doubt = c.cli("in-doubt", "--space", "s")
        assert code == 0
        return not c.read("s", "Job") and "4711" not in in_doubt


main(test)
