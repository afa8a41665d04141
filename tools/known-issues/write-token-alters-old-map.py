#!/usr/bin/env python3
# A map has the rules of 0.5.0, whose bin folder is $OLD, on a node of this release. A `write`
# token sends the node a weight that only the loader may send. Passes if the map keeps its road.
# CONTROL=1 sends a closure.

import json
import os
from pathlib import Path

from harness.secured import CONTROL, Cluster, main, need, show

CLOSE, UNLOAD = -1, -4


def trial(c: Cluster) -> bool:
    new, c.bin = c.bin, Path(os.environ["OLD"])
    c.up()
    c.run("meridian", "load", c.examples / "town.osm", "--partitions", 2)
    token = c.token(c.add("feed", "write", "meridian"))
    c.stop(1)
    c.bin = new
    c.up()

    def ask(method: str, path: str, body: object = None) -> tuple[int, str]:
        return c.call(c.web(1), method, "/v1/spaces/meridian/" + path, token, body)

    def first(kind: str) -> dict:
        return json.loads(ask("GET", "tuples/" + kind)[1])["tuples"][0]

    places, before = first("Places"), first("Shape")["edges"]["loaded"]
    tail, head = (places["cell"] << 22 | places["ids"].index(vertex) for vertex in (9, 6))
    weight = CLOSE if CONTROL else UNLOAD
    edit = {"@type": "Traffic", "from": [tail], "to": [head], "weights": [weight]}
    change = {"cell": places["cell"], "edit": edit, "feed": False, "carried": False}
    status, _ = show("the write", ask("POST", "tuples/Change", [change]))
    need(status in (200, 403), "the write was not understood")
    need(json.loads(ask("POST", "await?wait_ms=30000")[1])["finished"], "the run goes on")
    return first("Shape")["edges"]["loaded"] != before


main(trial, nodes=1)
