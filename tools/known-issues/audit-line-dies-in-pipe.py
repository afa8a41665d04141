#!/usr/bin/env python3
# A node's standard error is a pipe whose reader is behind. A token is revoked, and both processes
# then end as in a power cut. Passes if some file has that audit line. CONTROL=1 gives `--log FILE`.

import os
import signal
import subprocess

from harness.secured import CONTROL, Cluster, main, show, until


def trial(c: Cluster) -> bool:
    c.bb("credentials", c.keys)
    pipe = c.dir / "node1.log"
    os.mkfifo(pipe)
    with open(c.dir / "collected.txt", "w") as collected:
        reader = subprocess.Popen(["cat", pipe], stdout=collected)
    c.procs.append(reader)
    c.start(1, *(["--log", c.dir / "own.txt"] if CONTROL else []))
    until(lambda: c.call(c.web(1), "GET", "/ready", verify=False)[0] == 200, 90, "the node")

    def is_recorded(change: str) -> bool:
        lines = [line for it in [*c.dir.glob("*.txt"), *c.dir.glob("data1/audit.log")] for line in it.read_text().splitlines()]
        return any("audit" in it and change in it and "visitor" in it for it in lines)

    c.add("visitor", "read")
    until(lambda: is_recorded(""), 30, "an audit line")
    reader.send_signal(signal.SIGSTOP)
    c.bb("access", "revoke", "visitor")
    c.stop(1, signal.SIGKILL)
    reader.kill()
    return not show("the revocation is recorded", is_recorded("revokes"))


main(trial, nodes=1)
