#!/usr/bin/env python3
# One node of four misses a release, two others are lost, the loss is accepted, and the map is
# rebuilt. Passes if the lost traffic can then be sent again, with an idempotency key and by
# 'meridian traffic'. CONTROL=1 has the node miss only some traffic.

import json
import time

from harness.loss import lose, release
from harness.services import PORT, call, command, judge, ok, say


def main():
    edges = lose()
    release()
    ok(0, "/v1/route?from=1&to=2")
    rows = "".join(f"{a},{b},20\n" for a, b in sorted(edges)[::50])
    ok(0, "/v1/speeds", rows)
    say("without a key: 200")
    statuses = []
    for n in range(3):
        status, reply = call(0, "/v1/speeds", rows, key=f"new-{n}")
        statuses.append(status)
        say("with a new key:", status, str(reply)[:200])
        time.sleep(3)
    say(
        "an incident with a key:",
        call(0, "/v1/incidents/crash", json.dumps({"edges": sorted(edges)[::900]}), "PUT", "crash")[
            0
        ],
    )
    with open("speeds.csv", "w") as f:
        f.write(rows)
    code, said = command(
        "meridian",
        "traffic",
        "--url",
        f"http://127.0.0.1:{PORT + 40}",
        "--speeds",
        "speeds.csv",
        must=False,
    )
    say("meridian traffic:", code, said[-250:])
    if 0 in statuses:
        raise RuntimeError("no reply")
    return 200 not in statuses or code != 0


judge(main)
