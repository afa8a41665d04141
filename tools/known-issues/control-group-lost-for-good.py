#!/usr/bin/env python3
# Of four nodes, the three of the control group are lost. Passes if their loss can be accepted, and
# the survivor then takes a deploy and a write. CONTROL=1 spares one of the three.

from harness.nodes import (
    CONTROL,
    Node,
    addresses,
    call,
    cluster,
    command,
    deploy,
    healthy,
    join,
    need,
    run,
    say,
    status,
    until,
    write,
)


def main() -> bool:
    nodes = cluster(3)
    voters = list(nodes)
    nodes[4] = Node("n4", 3, "--id", 4, *join(3))
    need(healthy(0, 4), "the fourth node has not joined")
    need(status(0)["nodes"][3]["replicas"] == 0, "the control group has moved")
    lost = voters[1:] if CONTROL else voters
    for node in lost:
        nodes[node].kill()
    slots = [it.slot for it in nodes.values() if it.alive()]

    def remove() -> bool:
        words = ["cluster", "remove", "--cluster", addresses(*slots), *lost, "--accept-data-loss"]
        code, said = command(*words)
        say("remove:", code, said)
        return code == 0

    if not until(remove, 30, gap=5):
        need(all(call(it, "GET", "/health")[0] == 200 for it in slots), "a survivor has ended")
        return False
    deploy(slots[0], options=("--partitions", 1))
    return until(lambda: write(slots[0], [1]), 30)


run(main)
