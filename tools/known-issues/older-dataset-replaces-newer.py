#!/usr/bin/env python3
# A full dataset cancels a trip, and then one from a minute earlier arrives. Passes if the trip
# stays cancelled. CONTROL=1 sends them in their order.

import time

from harness.services import CONTROL, call, judge, say
from harness.timetables import (
    CANCELED,
    at,
    brief,
    entity,
    event,
    feed,
    journeys,
    message,
    up,
    update,
)


def main():
    feed("town", dict(A=(7, 45), B=(7.1, 45)), dict(bus="A 08:00,B 08:10", noon="A 12:00,B 12:10"))
    up("--gtfs", "town")
    older = message(entity("1", "bus", [update(1, both=event(60))]), made=int(time.time()) - 60)
    newer = message(entity("1", "bus", how=CANCELED))
    for it in (older, newer) if CONTROL else (newer, older):
        say(call(0, "/v1/gtfs-rt", it))
    found = journeys(from_stop="A", to_stop="B", depart_at=at("07:55"))
    say(brief(found))
    return found[0]["legs"][0]["trip"] == "bus"


judge(main)
