#!/usr/bin/env python3
# The straight street has, in turn, three limits that the truck exceeds. Passes if it always goes
# round. CONTROL=1 gives it a plain maxheight.

import time

from harness.maps import CONTROL, judge, load, say
from harness.streets import ROUND, path, serve_profiles, town


def main():
    limits = [
        {"maxheight:legal": "3.8"},
        {"maxweight:conditional": "7.5 @ (24/7)"},
        {"maxheight": "3m80"},
    ]
    serve_profiles("truck", town({"maxheight": "3.8"}))
    passed = [] if path("truck") == ROUND else ["maxheight"]
    for limit in [] if CONTROL else limits:
        load("--replace", "--profile", "truck", town(limit))
        time.sleep(3)
        if path("truck") != ROUND:
            passed.append(limit)
    say("the truck passes", passed)
    return bool(passed)


judge(main)
