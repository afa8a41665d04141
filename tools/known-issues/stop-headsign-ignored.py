#!/usr/bin/env python3
# A ring line shows another sign on its way back, by stop_headsign. CONTROL=1 boards where no
# stop_headsign is given.

from harness.services import CONTROL, judge, say
from harness.timetables import at, feed, journeys, up


def main():
    feed(
        "town",
        dict(A=(7, 45), B=(7.1, 45), C=(7.1, 45.1)),
        dict(ring="A 08:00,B 08:10,C 08:20,A 08:30"),
        trips="route_id,service_id,trip_id,trip_headsign\nring,all,ring,Hospital\n",
        stop_times="trip_id,arrival_time,departure_time,stop_id,stop_sequence,stop_headsign\n"
        "ring,08:00:00,08:00:00,A,1,\n"
        "ring,08:10:00,08:10:00,B,2,Station\n"
        "ring,08:20:00,08:20:00,C,3,Station\nring,08:30:00,08:30:00,A,4,Station\n",
    )
    up("--gtfs", "town")
    start, end, want = ("A", "B", "Hospital") if CONTROL else ("C", "A", "Station")
    got = journeys(from_stop=start, to_stop=end, depart_at=at("07:55"))[0]["legs"][0].get(
        "headsign"
    )
    say("headsign", got, "expected", want)
    return got != want


judge(main)
