#!/usr/bin/env python3
# A stop's name has quotation marks that are not doubled. CONTROL=1 doubles them.

from pathlib import Path

from harness.services import CONTROL, judge, load, say, serve
from harness.timetables import at, cluster, feed, journeys


def main():
    feed("town", dict(A=(7, 45), B=(7.1, 45)), dict(bus="A 08:00,B 08:10"))
    name = '"Town Hall ""North"""' if CONTROL else '"Town Hall "North""'
    stops = Path("town/stops.txt")
    stops.write_text(stops.read_text().replace("B,B,", f"B,{name},"))
    cluster()
    code, said = load("--gtfs", "town", must=False)
    say(code, said)
    if code:
        return True
    serve(0)
    leg = journeys(from_stop="A", to_stop="B", depart_at=at("07:55"))[0]["legs"][0]
    say(leg["to_name"], leg["to"])
    return leg["to"] != [7.1, 45]


judge(main)
