"""Adds to maps.py a node of 64 MB, whose room another space has nearly used up."""

import random
from pathlib import Path

from .maps import PORT, call, ok, say, start
from .topics import listens, until, within

AT_NODE = -39
FILLER = """import blackboard.api.*;
public class P implements Program {
  record Filler(long id, String text) {}
  public void define(Rules r) { r.bag(Filler.class, r.hashed(Long.class), Filler::id); }
}"""


def small_node(*options: object) -> None:
    places = ["--data", "n0", "--listen", f"127.0.0.1:{PORT}", "--http", f"127.0.0.1:{PORT + 1}"]
    start("node.log", "blackboard", "node", *places, "--cores", 2, "--create", *options, mb=64)
    until("the node listens", lambda: listens(PORT))


def fill_another_space() -> None:
    ok("/v1/spaces/other?source=P.java&partitions=2", FILLER, "PUT", at=AT_NODE)
    filler = [{"id": 1, "text": "x" * 200_000}]
    while call("/v1/spaces/other/tuples/Filler", filler, at=AT_NODE)[0] == 200:
        pass


def add_far_edges(count: int, vertices: int, service: int = 0) -> int:
    """Gives the reply's status."""
    dice = random.Random(service)
    rows = "".join("%d,%d,1\n" % tuple(dice.sample(range(1, vertices), 2)) for _ in range(count))
    status, reply = call("/v1/traffic", rows, at=service)
    say(count, status, str(reply)[:300])
    return status


def has_run_stopped_for_room() -> bool:
    has_ended = within(60, lambda: call("/v1/route?from=1&to=2&wait_ms=5000")[0] == 200)
    stalls = [it for it in Path("node.log").read_text().splitlines() if "makes no progress" in it]
    say(stalls[:1])
    assert has_ended or any("memory is full" in it for it in stalls)
    return not has_ended
