#!/usr/bin/env python3
# Many clients at once ask a service for an OSRM table from 5,000 places to one. Each must get 200
# or 429, and the service must go on. CONTROL=1 asks for the same tables with POST /v1/table.

import json
import random

from harness.small_heaps import (
    CONTROL,
    cluster,
    end,
    env,
    fetch,
    joined,
    judge_service,
    many,
    run,
    say,
    serve,
    tally,
    until,
)


def town(side):
    """Loads a grid of streets, and gives its corners as (longitude, latitude)."""
    corners = [
        (round(5 + x / 700, 5), round(52 + y / 1100, 5)) for y in range(side) for x in range(side)
    ]
    streets = [range(i * side, (i + 1) * side) for i in range(side)] + [
        range(i, side * side, side) for i in range(side)
    ]
    with open("town.osm", "w") as out:
        out.write('<osm version="0.6">')
        for i, (lon, lat) in enumerate(corners, 1):
            out.write(f'<node id="{i}" lon="{lon}" lat="{lat}"/>')
        for i, street in enumerate(streets, 1):
            nodes = "".join(f'<nd ref="{n + 1}"/>' for n in street)
            out.write(f'<way id="{i}">{nodes}<tag k="highway" v="residential"/></way>')
        out.write("</osm>")
    code, said = run("meridian", "load", "town.osm", heap=1200, timeout=200)
    code == 0 or end(2, "meridian load failed:", said[-500:])
    return corners


cluster(768, 1)
corners = town(100)
p = serve(env("HEAP", 256))
spots = random.Random(1).choices(corners, k=env("PLACES", 5000))
request = (
    ("/v1/table", "POST", json.dumps({"from": spots, "to": spots[:1]}))
    if CONTROL
    else ("/table/v1/driving/" + joined(spots) + "?destinations=0",)
)
fetch(*request)[0] == 200 or end(2, "one table alone fails")
got = tally(many(env("CLIENTS", 800), lambda _: fetch(*request)[0]))
say(got)
judge_service(p)
end(
    0 if set(got) <= {200, 429, 503} and until(30, lambda: fetch(*request)[0] == 200) else 2,
    "the service lives",
)
