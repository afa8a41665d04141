#!/usr/bin/env python3
# calendar.txt is empty, and calendar_dates.txt only removes a day. Passes if the loader says more
# than that it has loaded the feed. CONTROL=1 adds the day, so the trip runs.

from pathlib import Path

from harness.services import CONTROL, judge, load, say, serve
from harness.timetables import DAY, at, cluster, feed, journeys


def main():
    dates = f"service_id,date,exception_type\nall,{DAY:%Y%m%d},{1 if CONTROL else 2}\n"
    feed("town", dict(A=(7, 45), B=(7.1, 45)), dict(bus="A 08:00,B 08:10"), calendar_dates=dates)
    calendar = Path("town/calendar.txt")
    calendar.write_text(calendar.read_text().splitlines()[0] + "\n")
    cluster()
    code, said = load("--gtfs", "town", must=False)
    say(code, said)
    if code or "warn" in said.lower():
        return False
    serve(0)
    return not journeys(from_stop="A", to_stop="B", depart_at=at("07:55"))


judge(main)
