#!/usr/bin/env python3
# A street is one-way against its direction, and so is its cycle lane. Passes unless a bike is as
# fast against the traffic as with it. CONTROL=1 leaves the lane out.

from harness.maps import CONTROL, judge, ok, place, say
from harness.streets import serve_profiles, town


def main():
    lane = {} if CONTROL else {"cycleway:left": "lane", "cycleway:left:oneway": "-1"}
    serve_profiles("bike", town({"oneway": "-1"} | lane))
    times = ok(f"/table/v1/bike/{place(-100, 0)};{place(420, 0)}")["durations"]
    say("against the traffic", times[0][1], "s, and with it", times[1][0])
    return times[0][1] < 1.2 * times[1][0]


judge(main)
