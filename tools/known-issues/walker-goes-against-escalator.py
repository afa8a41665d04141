#!/usr/bin/env python3
# The straight way is an escalator that runs towards the walker. CONTROL=1 says so with oneway:foot.

from harness.maps import CONTROL, judge
from harness.streets import ROUND, path, serve_profiles, town


def main():
    way = {"oneway:foot": "-1"} if CONTROL else {"conveying": "backward"}
    serve_profiles("foot", town({"highway": "steps"} | way))
    return path("foot") != ROUND


judge(main)
