#!/usr/bin/env python3
# One full dataset adds two extra runs of one trip, in the older form. CONTROL=1 gives their calls
# without stop_id.

from harness.services import CONTROL, judge, say
from harness.timetables import (
    ADDED,
    at,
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
    feed("town", dict(A=(7, 45), B=(7.1, 45)), dict(bus="A 08:00,B 08:10", noon="A 12:00,B 12:10"))
    up("--gtfs", "town")

    def extra(hour):
        calls = [
            update(n, None if CONTROL else stop, both=event(time=epoch(f"{hour}:{minute}")))
            for n, stop, minute in ((1, "A", "00"), (2, "B", "10"))
        ]
        return entity(f"extra{hour}", "bus", calls, how=ADDED, start=f"{hour}:00:00")

    say(post(message(extra(10), extra(11))))
    leaves = [
        journeys(from_stop="A", to_stop="B", depart_at=at(t))[0]["departure"][11:16]
        for t in ("07:55", "09:55", "10:55")
    ]
    say(leaves, "expected ['08:00', '10:00', '11:00']")
    return leaves != ["08:00", "10:00", "11:00"]


judge(main)
