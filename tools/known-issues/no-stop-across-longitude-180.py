#!/usr/bin/env python3
# A rider stands 106 m from a stop, across longitude 180. CONTROL=1 puts the rider on the stop's
# side.

from harness.services import CONTROL, judge, say
from harness.timetables import at, brief, feed, journeys, up


def main():
    feed("town", dict(A=(179.9995, -17), B=(179.9, -17)), dict(bus="A 08:00,B 08:10"))
    up("--gtfs", "town")
    home = "179.9985,-17" if CONTROL else "-179.9995,-17"
    found = journeys(from_=home, to_stop="B", depart_at=at("07:50"))
    say(brief(found))
    return not found


judge(main)
