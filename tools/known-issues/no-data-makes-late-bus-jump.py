#!/usr/bin/env python3
# A bus leaves A 20 minutes late, and its report has no data from B on. CONTROL=1 leaves the call at
# B out of the report.

import datetime

from harness.services import CONTROL, judge, say
from harness.timetables import (
    NO_DATA,
    at,
    brief,
    entity,
    event,
    feed,
    journeys,
    message,
    post,
    up,
    update,
)


def main():
    feed(
        "town",
        dict(A=(7, 45), B=(7.1, 45), C=(7.2, 45), D=(7.5, 45)),
        dict(bus="A 08:00,B 08:10,C 08:20", train="C 08:25,D 08:45", later="C 09:25,D 09:45"),
    )
    up("--gtfs", "town")
    calls = [update(1, both=event(1200))] + ([] if CONTROL else [update(2, how=NO_DATA)])
    say(post(message(entity("late", "bus", calls))))
    found = journeys(from_stop="A", to_stop="D", depart_at=at("07:55"))
    say(brief(found))
    ride = found[0]["legs"][0]
    seconds = (
        datetime.datetime.fromisoformat(ride["arrival"])
        - datetime.datetime.fromisoformat(ride["departure"])
    ).total_seconds()
    say("the 15.7 km from A to C take", seconds, "s, and 1200 s by the plan")
    return seconds < 600


judge(main)
