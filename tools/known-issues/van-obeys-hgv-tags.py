#!/usr/bin/env python3
# The manual's van of 3.5 t meets a street that is closed only to heavy trucks. CONTROL=1 gives it
# the key goods.

import json
from pathlib import Path

from harness.maps import CONTROL, judge
from harness.streets import STRAIGHT, path, serve_profiles, town


def main():
    van = {"name": "van", "like": "truck", "size": {"height": 2.8, "length": 7, "weight": 3.5}}
    if CONTROL:
        van["access"] = ["goods", "motor_vehicle", "vehicle", "access"]
    Path("van.json").write_text(json.dumps(van))
    serve_profiles("van.json", town({"hgv": "no"}))
    return path("van") != STRAIGHT


judge(main)
