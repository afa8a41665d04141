#!/usr/bin/env python3
# A walker and a cyclist go 79 m along a street to a stop, and back, through the API of OSRM.
# CONTROL=1 adds continue_straight=false, which is what OSRM does by default for both.

from harness.maps import CONTROL, judge, ok, place, say
from harness.streets import serve_profiles, town


def main():
    serve_profiles("bike,foot", town({"highway": "secondary"}, {2: (236, 0)}))
    places = ";".join(place(east, 0) for east in (39, 118, 39))
    options = "?overview=false" + "&continue_straight=false" * CONTROL
    wrong = False
    for profile in "foot", "bike":
        trip = ok(f"/route/v1/{profile}/{places}{options}")["routes"][0]
        times = ok(f"/table/v1/{profile}/{places}")["durations"]
        best = times[0][1] + times[1][2]
        say(profile, "takes", trip["duration"], "s, and the table gives", best)
        wrong |= trip["duration"] > best + 30
    return wrong


judge(main)
