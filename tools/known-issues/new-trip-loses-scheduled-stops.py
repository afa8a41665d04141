#!/usr/bin/env python3
# A replaced and a new trip have only scheduled times at their last stop. CONTROL=1 gives
# predictions there too.

from harness.services import CONTROL, judge, say
from harness.timetables import (
    NEW,
    NO_DATA,
    REPLACEMENT,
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
        dict(A=(7, 45), B=(7.1, 45), C=(7.2, 45), D=(7.3, 45)),
        dict(bus="A 08:00,B 08:10,D 08:30", noon="A 12:00,B 12:10,D 12:30"),
    )
    up("--gtfs", "town")
    bad = False

    def predicted(n, stop, clock):
        return update(n, stop, both=event(time=epoch(clock), scheduled=epoch(clock)))

    def scheduled(n, stop, clock):
        if CONTROL:
            return predicted(n, stop, clock)
        return update(n, stop, both=event(scheduled=epoch(clock)), how=NO_DATA)

    for trip, how, hour in ("bus", REPLACEMENT, "08"), ("extra", NEW, "10"):
        calls = [
            predicted(1, "A", hour + ":00"),
            predicted(2, "C", hour + ":20"),
            scheduled(3, "D", hour + ":35"),
        ]
        reply = post(message(entity("1", trip, calls, how=how, route="bus")))
        found = journeys(from_stop="A", to_stop="D", depart_at=at(hour + ":00"))
        say(trip, reply, brief(found))
        bad |= found[0]["arrival"] != at(hour + ":35")
    return bad


judge(main)
