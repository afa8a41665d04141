#!/usr/bin/env python3
# Two of three nodes die and are removed, which leaves one copy of everything. Status should not
# say `healthy`. CONTROL=1 kills one node, and does not remove it.

from harness.nodes import CONTROL, address, cluster, command, deploy, healthy, need, run, say
from harness.nodes import status, until, write


def main() -> bool:
    nodes = cluster(3)
    deploy(0, options=("--partitions", 2))
    need(healthy(0, 3), "not healthy")
    nodes[3].kill()
    need(until(lambda: status(0).get("healthy") is False, 60), "the death went unnoticed")
    if not CONTROL:
        nodes[2].kill()
        removal = ("cluster", "remove", 2, 3, "--accept-data-loss", "--cluster", address(0))
        need(until(lambda: command(*removal)[0] == 0, 60), "the removal")
    need(until(lambda: write(0, range(20)), 60), "no write")
    now = until(lambda: (it := status(0)).get("healthy") and it, 15) or status(0)
    say(now["healthy"], now["problems"])
    return not now["healthy"]


run(main)
