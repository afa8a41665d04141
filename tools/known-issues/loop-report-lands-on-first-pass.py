#!/usr/bin/env python3
# A bus is one minute late at the end of its loop, and the report names the stop only. CONTROL=1
# adds stop_sequence.

from harness.services import CONTROL, judge, say
from harness.timetables import (
    at,
    brief,
    entity,
    epoch,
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
        dict(A=(7, 45), B=(7.1, 45), C=(7.1, 45.1)),
        dict(loop="A 08:00,B 08:10,C 08:20,A 08:30", noon="A 12:00,B 12:10,C 12:20,A 12:30"),
    )
    up("--gtfs", "town")
    last = update(4 if CONTROL else None, "A", both=event(time=epoch("08:31")))
    say(post(message(entity("1", "loop", [last]), made=epoch("08:25"))))
    found = journeys(from_stop="B", to_stop="C", depart_at=at("08:25"))
    say(brief(found))
    return found[0]["legs"][0]["trip"] != "noon"


judge(main)
