#!/usr/bin/env python3
# A through train is moved to the next platform. CONTROL=1 reports the planned platform.

from harness.services import CONTROL, judge, say
from harness.timetables import at, brief, entity, event, feed, journeys, message, post, up, update


def main():
    feed(
        "rail",
        dict(A=(7, 45), S=(7.1, 45, 1), P1=(7.1, 45, "S"), P2=(7.1002, 45, "S"), C=(7.2, 45)),
        dict(first="A 09:00,P1 09:10", second="P1 09:12,C 09:20", later="P1 10:12,C 10:20"),
        transfers="from_stop_id,to_stop_id,from_trip_id,to_trip_id,"
        "transfer_type,min_transfer_time\n"
        ",,first,second,4,\nS,S,,,2,240\n",
    )
    up("--gtfs", "rail")

    def arrival():
        found = journeys(from_stop="A", to_stop="C", depart_at=at("08:55"))
        say(brief(found))
        return min(j["arrival"] for j in found)

    assert arrival() == at("09:20")
    platform = "P1" if CONTROL else "P2"
    reply = post(
        message(
            entity("1", "first", [update(2, both=event(0), assigned=platform)]),
            entity("2", "second", [update(1, both=event(0), assigned=platform)]),
        )
    )
    say(reply)
    assert reply["accepted"] == 2
    return arrival() != at("09:20")


judge(main)
