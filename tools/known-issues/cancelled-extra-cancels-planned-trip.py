#!/usr/bin/env python3
# An extra 10:00 run of the 08:00 trip is added, and then cancelled. CONTROL=1 deletes its entity
# instead.

from harness.services import CONTROL, judge, say
from harness.timetables import (
    ADDED,
    CANCELED,
    at,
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
    feed("town", dict(A=(7, 45), B=(7.1, 45)), dict(bus="A 08:00,B 08:10", noon="A 12:00,B 12:10"))
    up("--gtfs", "town")

    def leaves():
        return [
            journeys(from_stop="A", to_stop="B", depart_at=at(t))[0]["departure"][11:16]
            for t in ("07:55", "09:55")
        ]

    say(
        post(
            message(
                entity("extra", "bus", [update(1, both=event(0))], how=ADDED, start="10:00:00"),
                full=False,
            )
        ),
        leaves(),
    )
    assert leaves() == ["08:00", "10:00"]
    gone = (
        entity("extra", deleted=True)
        if CONTROL
        else entity("extra", "bus", how=CANCELED, start="10:00:00")
    )
    say(post(message(gone, full=False)), leaves(), "expected ['08:00', '12:00']")
    return leaves()[0] != "08:00"


judge(main)
