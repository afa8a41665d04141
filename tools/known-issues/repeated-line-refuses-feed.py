#!/usr/bin/env python3
# A feed has each line of agency.txt and calendar.txt twice, word for word. CONTROL=1 has them once.

from pathlib import Path

from harness.services import CONTROL, judge, load, say, serve
from harness.timetables import at, cluster, feed, journeys


def main():
    feed("city", dict(A=(7, 45), B=(7.1, 45)), dict(bus="A 08:00,B 08:10"))
    for name in () if CONTROL else ("agency", "calendar"):
        file = Path(f"city/{name}.txt")
        file.write_text(file.read_text() + file.read_text().split("\n", 1)[1])
    cluster()
    code, said = load("--gtfs", "city", must=False)
    say(code, said)
    if code:
        return True
    serve(0)
    return journeys(from_stop="A", to_stop="B", depart_at=at("07:55"))[0]["arrival"] != at("08:10")


judge(main)
