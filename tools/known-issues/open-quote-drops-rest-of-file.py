#!/usr/bin/env python3
# A line of stop_times.txt lacks its closing quote. Passes if the feed is refused, or has the later
# trips. CONTROL=1 closes the quote.

from pathlib import Path

from harness.services import CONTROL, judge, load, say, serve
from harness.timetables import at, brief, cluster, feed, journeys


def main():
    trips = {f"at{hour}": f"A {hour}:00,B {hour}:10" for hour in range(10, 20)}
    feed("town", dict(A=(7, 45), B=(7.1, 45)), trips)
    file = Path("town/stop_times.txt")
    lines = [line + "," for line in file.read_text().splitlines()]
    lines[0] += "stop_headsign"
    lines[6] += '"Centre, via Market' + '"' * CONTROL
    file.write_text("\n".join(lines) + "\n")
    cluster()
    code, said = load("--gtfs", "town", must=False)
    say(code, said)
    if code:
        assert "stop_times.txt" in said
        return False
    serve(0)
    found = journeys(from_stop="A", to_stop="B", depart_at=at("18:55"))
    say(brief(found))
    return at("19:10") not in [it["arrival"] for it in found]


judge(main)
