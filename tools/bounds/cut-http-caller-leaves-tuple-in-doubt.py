#!/usr/bin/env python3
# The reply to an HTTP take never arrives, since the network drops it, or answers it with a reset.
# The tuple is in doubt, and an operator returns it. CONTROL=1 leaves the operator out.

import socket
import subprocess
import time

from harness import require_isolation
from harness.one_node import CONTROL, PORT, deploy, judge, node, ok, read, write

require_isolation()


def nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def main() -> bool:
    node()
    deploy("s", "public record Job(long id) {}", "rules.bag(Job.class, ids, Job::id);", 1)
    write("s", "Job", [{"id": 1}, {"id": 2}, {"id": 3}, {"id": 4}])
    assert ok("POST", "s/tuples/Job/take?id=4")["tuples"]
    for job, header, fate in (
        (1, "", "drop"),
        (2, "Idempotency-Key: second\r\n", "drop"),
        (3, "", "reject with tcp reset"),
    ):
        with socket.create_connection(("127.0.0.1", PORT + 1)) as caller:
            port = caller.getsockname()[1]
            nft(
                "table ip cut { chain in { type filter hook input priority 0;"
                " tcp dport %d meta length > 100 %s; }; }" % (port, fate)
            )
            take = "POST /v1/spaces/s/tuples/Job/take?id=%d HTTP/1.1\r\nHost: localhost\r\n%s\r\n"
            caller.sendall((take % (job, header)).encode())
            time.sleep(4)
    listed = ok("GET", "s/in-doubt")
    print(listed)
    # A reset that comes in mid-reply sends its tuple straight back.
    assert all(it["id"] == 3 for it in read("s", "Job")), "the takes were not made"
    if not CONTROL:
        ok("POST", "s/in-doubt/all/return")
    return sorted(it["id"] for it in read("s", "Job")) != [1, 2, 3]


judge(main)
