#!/usr/bin/env python3
# A street has maxspeed=30 and maxspeed:hgv=80. Passes unless the truck is faster than the car.
# CONTROL=1 leaves the second tag out.

from harness.maps import CONTROL, judge, ok, place, say
from harness.streets import serve_profiles, town


def main():
    serve_profiles(
        "truck",
        town(
            {"highway": "primary", "maxspeed": "30"} | ({} if CONTROL else {"maxspeed:hgv": "80"})
        ),
    )
    car, truck = (
        ok(f"/route/v1/{it}/{place(20, 0)};{place(300, 0)}")["routes"][0]["duration"]
        for it in ("driving", "truck")
    )
    say("the car takes", car, "s, and the truck", truck)
    return truck < 0.9 * car


judge(main)
