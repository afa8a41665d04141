#!/usr/bin/env python3
# A closed road passes from the car to the truck in one release. The loader is killed between the
# two maps, and run again. Passes if the road stays closed. CONTROL=1 lets the first loader finish.

import time
from pathlib import Path

from harness.maps import CONTROL, PORT, judge, load, ok, start
from harness.streets import ROUND, path, serve_profiles, town


def main():
    serve_profiles("truck", town({"hgv": "no"}))
    ok("/v1/traffic", "1,2,closed\n")
    release = ["--replace", town({"motor_vehicle": "no", "hgv": "yes"})]
    loader = start("first.log", "meridian", "load", "--cluster", f"127.0.0.1:{PORT}", *release)
    said = Path("first.log").read_text
    while loader.poll() is None and (CONTROL or "origins for car" not in said()):
        time.sleep(0.005)
    loader.kill()
    loader.wait()
    assert "origins for car" in said() and ("origins for truck" in said()) == CONTROL, said()
    load(*release)
    return path("truck") != ROUND


judge(main)
