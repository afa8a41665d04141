#!/usr/bin/env python3
# The audit log should say who created the cluster. CONTROL=1 looks for a new token instead.

from harness.secured import CONTROL, Cluster, main, show, until


def audit(c: Cluster) -> list[str]:
    return [line for line in c.node_logs().splitlines() if "audit:" in line]


def trial(c: Cluster) -> bool:
    c.up()
    c.add("visitor", "read")
    until(lambda: any("visitor" in line for line in audit(c)), 30, "the token's audit line")
    words = ("visitor",) if CONTROL else ("creat", "cluster")
    return not any(all(word in line for word in words) for line in show("the log", audit(c)))


main(trial)
