#!/usr/bin/env python3
# A rider starts beside a path in an estate whose only way out is a private road. CONTROL=1 leaves
# that path off the map.

from harness.maps import osm
from harness.services import CONTROL, judge, ok, say
from harness.timetables import at, brief, feed, journeys, query, up


def main():
    nodes = {
        1: (0, 0),
        2: (315, 0),
        3: (630, 0),
        4: (315, 111),
        5: (354, 111),
        6: (630, -556),
        7: (0, -556),
    }
    ways = {
        1: ((1, 2, 3, 6, 7, 1), {"highway": "residential"}),
        2: ((2, 4), {"highway": "service", "access": "private"}),
    }
    if not CONTROL:
        ways[3] = (4, 5), {"highway": "footway"}
    feed("town", dict(A=(7.002, 45), B=(7.2, 45)), dict(bus="A 08:00,B 08:20"))
    up(osm("town.osm", nodes, ways), "--profile", "car", "--profile", "foot", "--gtfs", "town")
    home = "7.0044,45.0011"
    route = ok(0, query("/v1/route", from_=home, to="7.002,45", profile="foot"))
    say("the route on foot to the stop:", route)
    assert route["length"] < 500
    found = journeys(from_=home, to_stop="B", depart_at=at("07:45"))
    say("journeys:", brief(found))
    return not found


judge(main)
