#!/usr/bin/env python3
# Three other spaces fill the node of a map that has an incident, which must still be able to end.
# CONTROL=1 leaves them empty.

import json

from harness.services import CONTROL, call, grid, judge, load, node, ok, say, serve

NODE = -39  # The node's HTTP port, counted from the first service's.
PROGRAM = """import blackboard.api.*;
public class P implements Program {
  record Memo(long id, String text) {}
  public void define(Rules rules) { rules.bag(Memo.class, rules.hashed(Long.class), Memo::id); }
}"""
OTHERS = [f"/v1/spaces/other{number}" for number in range(3)]


def fill(space: str) -> None:
    for batch in range(2000):
        memos = json.dumps([{"id": batch, "text": "x" * 10_000}] * 20)
        status, reply = call(NODE, space + "/tuples/Memo", memos)
        if status != 200:
            say(space, "took", batch, "batches, then", status, reply)
            assert reply["error"] == "full"
            return
    raise RuntimeError("the space did not fill")


def main() -> bool:
    node(mb=200)
    grid("g", 150)
    load("g.gr", "--coords", "g.co", "--partitions", 2)
    serve(0)
    ok(0, "/v1/incidents/crash", '{"edges":[[1,2]]}', method="PUT")
    for space in OTHERS:
        ok(NODE, space + "?source=P.java&partitions=1", PROGRAM, method="PUT")
    for space in [] if CONTROL else OTHERS:
        fill(space)
    status, reply = call(0, "/v1/incidents/crash", method="DELETE")
    say("the incident's end gets", status, reply)
    assert status == 200 or "room" in reply["message"]
    return status != 200


judge(main)
