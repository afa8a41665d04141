#!/usr/bin/env python3
# Revokes a token while node 3 is down and node 2 has moved to its address. CONTROL=1 moves node 2
# to a new address.

import time

from harness.nodes import (
    CONTROL,
    ENV,
    Node,
    WORK,
    address,
    addresses,
    command,
    join,
    need,
    report,
    run,
    say,
    until,
)


def main():
    need(command("credentials", "cred", "--host", "127.0.0.1")[0] == 0, "credentials")
    ENV["BLACKBOARD_CREDENTIALS"] = WORK + "/cred"

    def ask(*words):
        return command(*words, "--cluster", address(0))

    n = {i: Node("n%d" % i, i - 1, "--id", i, *join(3), wait=False) for i in (1, 2, 3)}
    need(
        until(lambda: command("cluster", "create", "--cluster", addresses(0, 1, 2))[0] == 0, 90),
        "cluster create",
    )
    need(
        until(lambda: (said := report(0)).count(" up ") == 3 and "is healthy" in said, 60),
        "not healthy",
    )
    code, said = ask("access", "add", "app", "--role", "write", "--all-spaces", "--out", "app")
    need(code == 0, said)
    time.sleep(2)
    n[3].kill()
    n[2].kill()
    slot = 3 if CONTROL else 2
    n[2] = Node("n2", slot, *join(3), wait=False)
    need(
        until(
            lambda: any(
                line.split()[:3] == ["2", "up", address(slot)] for line in report(0).splitlines()
            ),
            60,
        ),
        "node 2 has not moved",
    )
    code, said = ask("access", "revoke", "app")
    say("node 3 is down, and has not heard; revoke exits with", code, said)
    return code != 0


run(main)
