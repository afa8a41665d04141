#!/usr/bin/env python3
# A rider starts at a stop from which changes to the next stop are forbidden. CONTROL=1 has no
# transfers.txt.

from harness.services import CONTROL, judge, say
from harness.timetables import at, brief, feed, journeys, up


def main():
    rule = {} if CONTROL else dict(transfers="from_stop_id,to_stop_id,transfer_type\nwest,east,3\n")
    feed(
        "town",
        dict(A=(6.9, 45), west=(7, 45), east=(7.0004, 45), B=(7.1, 45)),
        dict(inward="A 07:00,west 07:10", bus="east 08:00,B 08:10"),
        **rule
    )
    up("--gtfs", "town")
    by_position = journeys(from_="7,45", to_stop="B", depart_at=at("07:50"))
    assert by_position
    found = journeys(from_stop="west", to_stop="B", depart_at=at("07:50"))
    say("from the stop:", brief(found), "from its position:", brief(by_position))
    return not found


judge(main)
