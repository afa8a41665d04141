#!/usr/bin/env python3
# While one link drops packets for a moment, a scan shows a later write without an earlier one that
# ended as `Unknown` and did apply.
# CONTROL=1 drops no packets. It needs nft and ss.

import json
import re
import subprocess as sp
import time

from harness import require_isolation
from harness.one_node import BIN, CONTROL, ENV, PORT, cli, deploy, java, judge, node, started

require_isolation()


def main():
    ports = [PORT + 2 * i for i in range(3)]
    everyone = ",".join(f"127.0.0.1:{p}" for p in ports)
    ENV["BLACKBOARD_JAVA_OPTS"] = "-Xmx600m -XX:TieredStopAtLevel=1"
    node()
    for p in ports[1:]:
        started.append(
            sp.Popen(
                [
                    f"{BIN}/blackboard",
                    "node",
                    "--data",
                    f"n{p}",
                    "--listen",
                    f"127.0.0.1:{p}",
                    "--cores",
                    "4",
                    "--join",
                    everyone,
                ],
                env=ENV,
                stdout=sp.DEVNULL,
                stderr=sp.STDOUT,
            )
        )

    def healthy():
        for _ in range(40):
            status = json.loads(cli("cluster", "status", "--json"))
            if status["healthy"] and len(status["nodes"]) == 3:
                return
            time.sleep(1)
        raise RuntimeError(f"not healthy: {status}")

    healthy()
    deploy(
        "s",
        "public record Row(long id, long round) {}",
        "rules.table(Row.class, rules.ranged(3), Row::id);",
        3,
    )
    time.sleep(2)
    healthy()
    sockets = re.findall(
        r":(\d+)\s+\S+:(\d+)\s+users:.*?pid=(\d+)",
        sp.run(["ss", "-tnpH"], capture_output=True, text=True, check=True).stdout,
    )
    owner = {(a, b): int(pid) for a, b, pid in sockets}
    cuts = [
        "; ".join(
            f'add rule inet cut links tcp sport {a} tcp dport {b} {"accept" if CONTROL else "drop"}'
            for (a, b), pid in owner.items()
            if pid == x.pid and owner.get((b, a)) == y.pid
        )
        for x in started
        for y in started
        if x != y
    ]
    assert all(cuts), owner
    sp.run(
        [
            "nft",
            "add table inet cut; add chain inet cut links { type filter hook input priority 0; }",
        ],
        check=True,
    )
    said = java("LateUnknown.java", *cuts)
    assert CONTROL or "Unknown" in said, "no write was given up"
    return "SHOWN" in said


judge(main)
