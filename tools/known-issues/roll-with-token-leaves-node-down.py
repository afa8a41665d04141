#!/usr/bin/env python3
# flake8: noqa: E731
# `cluster roll` with a `read` token's folder is not refused: it stops a node, fails to start it,
# and leaves it down.

import json

from harness.secured import CONTROL, main, until


def trial(c):
    c.seeds = str(c.dir / "local")
    c.bb("credentials", c.keys)
    try:
        c.bb("cluster", "up", "--nodes", 3, "--memory", 600, "--cores", 1, "--port", c.base)
        reader = c.add("reader", "read", "bank")
        done = c.bb("cluster", "roll", keys=None if CONTROL else reader, check=False)
        print(f"cluster roll: exit {done.returncode}: {done.said}")
        states = lambda: [
            node["state"]
            for node in json.loads(c.bb("cluster", "status", "--json").stdout)["nodes"]
        ]
        whole = until(lambda: not {"down", "unreachable"} & set(states()), 10)
        print("the nodes are", states())
        return not whole
    finally:
        c.bb("cluster", "down", check=False)


main(trial)
