#!/usr/bin/env python3
# A service's clock is ten minutes slow (Debian's faketime). It gets an incident and a speed with a
# ttl of 300 s. Passes if each holds 8 s later, or was refused. CONTROL=1 leaves its clock right.

import glob
import os
import time

from harness.maps import BIN, CONTROL, call, judge, load, node, ok, say, serve


def main():
    node()
    load(os.path.join(BIN, "..", "examples", "town.osm"))
    os.environ.update(
        LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        FAKETIME="+0s" if CONTROL else "-600s",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
    )
    serve()
    incident = call("/v1/incidents/crash", {"edges": [[4, 7]], "ttl": 300}, "PUT")
    speed = call("/v1/speeds?ttl=300", "2,3,0")
    time.sleep(8)
    rows = ok("/v1/traffic")["rows"]
    say(incident, speed, "and 8 s later", rows, ok("/v1/route?from=4&to=7"))
    return any(
        status == 200 and row not in rows
        for (status, _), row in [(incident, [4, 7, "closed"]), (speed, [2, 3, "closed"])]
    )


judge(main)
