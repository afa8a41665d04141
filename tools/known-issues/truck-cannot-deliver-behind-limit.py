#!/usr/bin/env python3
# A dead end of 780 m has a limit of 7.5 t, except for those who have business there. CONTROL=1
# writes the same sign as hgv=destination.

from harness.maps import CONTROL, judge, ok, place, say
from harness.streets import serve_profiles, town


def main():
    limit = {"maxweight": "7.5", "maxweight:conditional": "none @ destination"}
    sign = {"hgv": "destination"} if CONTROL else limit
    serve_profiles("truck", town({}, {8: (160, -780)}, {5: ([2, 8], sign)}))
    reply = ok(f"/route/v1/truck/{place(-160, 0)};{place(160, -780)}?overview=false")
    say(reply)
    return reply["waypoints"][1]["distance"] > 10


judge(main)
