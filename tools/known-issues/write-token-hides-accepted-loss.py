#!/usr/bin/env python3
# flake8: noqa: E731
# A write token hides an accepted loss, and the damaged map is served.

import json
import signal
import time

from harness.secured import CONTROL, main, need, show, until


def trial(c):
    side = 40
    ends = [(v, v + 1) for v in range(1, side * side) if v % side] + [
        (v, v + side) for v in range(1, side * side - side + 1)
    ]
    edges = ends + [(b, a) for a, b in ends]
    (c.dir / "grid.gr").write_text(
        f"p sp {side * side} {len(edges)}\n" + "".join(f"a {a} {b} 1000\n" for a, b in edges)
    )
    c.up()
    c.run("meridian", "load", "grid.gr", "--partitions", 2)
    token = c.token(c.add("feed", "write", "meridian"))
    service = c.serve(None, "--warm-up", 0)
    route = lambda: c.call(service, "GET", f"/v1/route?from=1&to={side * side}", c.token())
    lost = [c.id_of(n) for n in (2, 3)]
    c.stop(1, signal.SIGKILL)
    need(
        c.call(
            service, "POST", "/v1/traffic", token, "".join(f"{a},{b},10000\n" for a, b in edges)
        )[0]
        == 200,
        "traffic",
    )
    show("before the loss", route())
    for n in (2, 3):
        c.stop(n, signal.SIGKILL)
    c.start(1)
    c.ready(1, "/health")
    until(
        lambda: show(
            "remove", c.bb("cluster", "remove", *lost, "--accept-data-loss", check=False)
        ).returncode
        == 0,
        60,
        "the removal",
    )
    until(
        lambda: json.loads(c.call(service, "GET", "/v1/status", token)[1]).get("needs_rebuild"),
        60,
        "needs_rebuild",
    )
    need(show("after the loss", route())[0] == 503, "not refused")
    if not CONTROL:
        show(
            "at the node",
            c.call(
                c.web(1),
                "POST",
                "/v1/spaces/meridian/tuples/BuildStart",
                token,
                [{"map": 0, "run": 2**52, "lacksIncidents": False}],
            ),
        )
    time.sleep(2)
    return show("now", route())[0] == 200


main(trial)
