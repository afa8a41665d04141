#!/usr/bin/env python3
# A scan's cursor expires if every replica writes a checkpoint of a later version, and then
# restarts. CONTROL=1 writes too little for a checkpoint.

import time

from harness.nodes import (
    CONTROL,
    Node,
    call,
    cluster,
    deploy,
    healthy,
    join,
    need,
    run,
    say,
    until,
    write,
)

ROWS = "/v1/spaces/s/tuples/Row"


def main():
    nodes = cluster(3)
    deploy(0, options=("--partitions", 1))
    need(write(0, range(100)), "first write")
    page = call(0, "GET", ROWS + "?page_size=1")[1]

    def turn():
        return call(0, "GET", page["next"][page["next"].index(ROWS) :])

    for entry in range(100 if CONTROL else 18_000):
        need(until(lambda: write(0, [0], str(entry)), 30), "a write")
        if entry % 500 == 0:
            call(0, "GET", ROWS + "/count")
            turn()
    for i in nodes:
        need(turn()[0] == 200, "the cursor expired before the last restart")
        nodes[i].stop()
        nodes[i] = Node("n%d" % i, i - 1, *join(3))
        need(healthy(0, 3), "not healthy")
    for entry in range(10):
        write(0, [0], str(entry))
        call(0, "GET", ROWS + "/count")
        time.sleep(0.4)
    status, reply = turn()
    say(status, reply)
    need(status in (200, 404), "no answer")
    return status == 200


run(main)
