#!/usr/bin/env python3
# flake8: noqa: E731
# A write token still alters Meridian's map at a node.

import json

from harness.secured import CONTROL, main, need, show


def trial(c):
    c.up()
    c.run("meridian", "load", c.examples / "town.osm", "--partitions", 2)
    token = c.token(c.add("feed", "write", "meridian"))
    service = c.serve(None, "--warm-up", 0)
    ask = lambda method, path, body=None: show(
        f"{method} {path} {body or ''}", c.call(service, method, path, c.token(), body)
    )
    route = lambda: json.loads(ask("GET", "/v1/route?from=9&to=6&path=true")[1])
    before = route()
    need(before.get("path") == [9, 6], "no such road")
    tuples = "/v1/spaces/meridian/tuples/"
    places = json.loads(c.call(c.web(1), "GET", tuples + "Places", token)[1])["tuples"][0]
    name = lambda vertex: places["cell"] << 22 | places["ids"].index(vertex)
    loaded = lambda: json.loads(c.call(c.web(1), "GET", tuples + "Shape", token)[1])["tuples"][0][
        "edges"
    ]["loaded"]
    first = loaded()
    # -4 is Edit.Traffic.UNLOAD, which only the loader sends. -1 closes the road.
    edit = {
        "@type": "Traffic",
        "from": [name(9)],
        "to": [name(6)],
        "weights": [-1 if CONTROL else -4],
    }
    show(
        "at the node",
        c.call(
            c.web(1),
            "POST",
            tuples + "Change",
            token,
            [{"cell": places["cell"], "edit": edit, "feed": False, "carried": False}],
        ),
    )
    route()
    ask("GET", "/v1/traffic")
    ask("POST", "/v1/traffic", "9,6,reset")
    show("the map's own weights are unchanged", loaded() == first)
    return route().get("time") != before["time"]


main(trial, nodes=1)
