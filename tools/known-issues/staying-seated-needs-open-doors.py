#!/usr/bin/env python3
# A rider stays on one bus from trip to trip, at a stop where nobody may get on or off. CONTROL=1
# opens the doors there.

from harness.services import CONTROL, judge, say
from harness.timetables import at, brief, feed, journeys, up


def main():
    doors = "0 0" if CONTROL else "1 1"
    feed(
        "town",
        dict(A=(7, 45), B=(7.1, 45), C=(7.2, 45)),
        dict(
            first=f"A 09:00,B 09:10 {doors}",
            second=f"B 09:10 {doors},C 09:20",
            slow="A 10:00,C 10:40",
        ),
        transfers="from_stop_id,to_stop_id,from_trip_id,to_trip_id,transfer_type\n"
        "B,B,first,second,4\n",
    )
    up("--gtfs", "town")
    forward = journeys(from_stop="A", to_stop="C", depart_at=at("08:55"))
    say("from 08:55:", brief(forward))
    back = journeys(from_stop="A", to_stop="C", arrive_by=at("09:30"), within_s=3600)
    say("by 09:30:", brief(back))
    return not all(at("09:20") in [j["arrival"] for j in found] for found in (forward, back))


judge(main)
