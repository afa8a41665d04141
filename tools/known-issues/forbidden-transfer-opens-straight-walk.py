#!/usr/bin/env python3
# Two stops face each other across a river, and the bridge is 2 km away. CONTROL=1 has no
# transfers.txt.

from harness.maps import osm
from harness.services import CONTROL, judge, say
from harness.timetables import at, brief, feed, journeys, up


def main():
    osm(
        "river.osm",
        {1: (0, 0), 2: (1965, 0), 3: (1965, 167), 4: (0, 167)},
        {i: ([i, i + 1], {}) for i in (1, 2, 3)},
    )
    rule = (
        {} if CONTROL else dict(transfers="from_stop_id,to_stop_id,transfer_type\nnorth,south,3\n")
    )
    feed(
        "town",
        dict(A=(7, 44.9), south=(7.001, 45), north=(7.001, 45.0015), B=(7, 45.1)),
        dict(up="A 08:00,south 08:10", on="north 08:15,B 08:25", round="A 09:00,B 09:40"),
        **rule
    )
    up("river.osm", "--gtfs", "town")
    found = journeys(from_stop="A", to_stop="B", depart_at=at("07:55"))
    say(brief(found))
    return [j["arrival"] for j in found] != [at("09:40")]


judge(main)
