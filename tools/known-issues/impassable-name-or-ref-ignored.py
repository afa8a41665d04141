#!/usr/bin/env python3
# A profile lists ref=N237 as impassable. CONTROL=1 lists operator=Dock, which the same road has.

import json
from pathlib import Path

from harness.maps import CONTROL, judge
from harness.streets import ROUND, path, serve_profiles, town


def main():
    impassable = ["operator=Dock" if CONTROL else "ref=N237"]
    Path("tanker.json").write_text(
        json.dumps({"name": "tanker", "like": "truck", "impassable": impassable})
    )
    serve_profiles("tanker.json", town({"ref": "N237", "operator": "Dock"}))
    return path("tanker") != ROUND


judge(main)
