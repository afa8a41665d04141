#!/usr/bin/env python3
# After an accepted loss, a rebuild's file gives the id of an origin's member to a place 80 km away.
# Removing the cells' rows by hand stands for what the loss took. CONTROL=1 leaves them.

from pathlib import Path
from subprocess import Popen

from harness import services
from harness.services import CONTROL, PORT, at_node, grid, judge, load, node, ok, say, serve

NODE = -39  # The node's HTTP port, counted from the first service's.
PLACE_BITS = 12


def stop(process: Popen) -> None:
    process.terminate()
    process.wait(60)


def remove_cells() -> None:
    for places in at_node("/tuples/Places")["tuples"]:
        key = (places["cell"] >> 4) % (1 << PLACE_BITS) << 40 | places["cell"]
        for kind in ("Places", "Shape", "Weights"):
            ok(NODE, f"/v1/spaces/meridian/tuples/{kind}?at_key={key}", method="DELETE")
    assert not at_node("/tuples/Places")["tuples"]


def accept_a_loss() -> None:
    """Each start begins a segment of the log, so the one that is deleted holds no write."""
    process = node()
    services.ready(NODE)
    stop(process)
    max(Path("n0").glob("log-*")).unlink()
    where = ["--data", "n0", "--listen", services.address(), "--http", f"127.0.0.1:{PORT + 1}"]
    services.start("node0.log", "blackboard", "node", *where, "--accept-data-loss")
    services.ready(NODE)


def main() -> bool:
    process = node()
    grid("g", 4)
    load("g.gr", "--coords", "g.co", "--partitions", 2)
    service = serve(0)
    ok(0, "/v1/origins", "depots,1,900000\ndepots,16,900000")
    assert ok(0, "/v1/route?origin=depots&to=16")["time"] == 0
    stop(service)
    if not CONTROL:
        remove_cells()
    stop(process)
    accept_a_loss()
    Path("g.co").write_text(Path("g.co").read_text().replace("v 16 7", "v 16 8"))
    say(load("g.gr", "--coords", "g.co", "--replace")[1])
    serve(0)
    route = ok(0, "/v1/route?origin=depots&to=16")
    say(route)
    return route["time"] == 0


judge(main)
