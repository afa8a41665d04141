#!/usr/bin/env python3
# A report says that a bus takes nobody on at B, and lets nobody off at C. CONTROL=1 says so with
# SKIPPED.

from harness.services import CONTROL, judge, say
from harness.timetables import (
    SKIPPED,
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
        dict(A=(7, 45), B=(7.1, 45), C=(7.2, 45), D=(7.3, 45)),
        dict(bus="A 08:00,B 08:10,C 08:20,D 08:30", noon="A 12:00,B 12:10,C 12:20,D 12:30"),
    )
    up("--gtfs", "town")
    calls = (
        [update(2, how=SKIPPED), update(3, how=SKIPPED)]
        if CONTROL
        else [update(2, both=event(0), pickup=1), update(3, both=event(0), drop_off=1)]
    )
    reply = post(message(entity("1", "bus", calls)))
    say(reply)
    assert reply["accepted"] == 1
    found = [journeys(from_stop=a, to_stop=b, depart_at=at("07:55")) for a, b in ("BD", "AC")]
    say([brief(f) for f in found])
    return any(f[0]["legs"][0]["trip"] == "bus" for f in found)


judge(main)
