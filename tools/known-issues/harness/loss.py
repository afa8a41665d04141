# flake8: noqa: E501
"""Four nodes. One misses a release of the same file; two others are then lost, and the loss is accepted."""

import os
import time

from harness.services import (
    CONTROL,
    PORT,
    address,
    at_node,
    call,
    command,
    grid,
    healthy,
    load,
    ok,
    say,
    serve,
    start,
)

SIDE = int(os.environ.get("SIDE", 70))
ALL = ",".join(address(i) for i in range(4))


def bb(*words, **more):
    return command("blackboard", *words, "--cluster", ALL, **more)


def member(i, *how):
    return start(
        f"node{i}.log",
        "blackboard",
        "node",
        "--data",
        f"n{i}",
        "--id",
        i + 1,
        "--listen",
        address(i),
        "--http",
        f"127.0.0.1:{PORT + 2 * i + 1}",
        "--cores",
        2,
        "--rebuild-after",
        3600,
        *(how or ["--join", ALL]),
        mb=400,
    )


def release(**more):
    return command(
        "meridian", "load", "--cluster", ALL, "--replace", "g.gr", "--coords", "g.co", **more
    )


def origins():
    return {o["name"]: sorted(o["vertices"]) for o in ok(0, "/v1/origins")["origins"]}


def lose(
    keeper=0,
    misses=not CONTROL,
    before=lambda edges: None,
    shape=("--partitions", 8),
    wants_switch=True,
):
    """Returns the edges. The keeper is the node that never fails."""
    nodes = [member(0, "--create")] + [member(i) for i in (1, 2, 3)]
    healthy(4)
    edges = grid("g", SIDE)
    load("g.gr", "--coords", "g.co", *shape)
    serve(0, cluster=ALL)
    healthy(4)
    before(edges)
    late, *gone = [i for i in range(4) if i != keeper]
    if not misses:
        release()
        time.sleep(2)
    nodes[late].terminate()
    nodes[late].wait()
    if misses:
        release()
    ok(0, "/v1/traffic", "\n".join(f"{a},{b},20000" for a, b in sorted(edges)[::50]))
    ok(0, "/v1/route?from=1&to=2")
    for i in gone:
        nodes[i].kill()
        nodes[i].wait()
    member(late)
    for _ in range(100):
        if call(2 * late - 39, "/health")[0] == 200:
            break
        time.sleep(0.3)
    time.sleep(5)
    say(bb("cluster", "remove", *[i + 1 for i in gone], "--accept-data-loss")[1])
    for _ in range(60):
        status, reply = call(0, "/v1/route?from=1&to=2&wait_ms=1000")
        if status == 503 and "loss of data" in str(reply):
            if wants_switch and not at_node("/tuples/Releases", i=keeper)["tuples"][0]["retired"]:
                raise RuntimeError("the loss took the switch back too")
            return edges
        time.sleep(1)
    raise RuntimeError(f"no needs_rebuild: {status} {reply}")
