#!/usr/bin/env python3
# An incident and a speed have a ttl of five minutes, and the only node restarts. Both still hold
# 15 s later. CONTROL=1 restarts it with a clock that is ten minutes fast, which needs faketime.

import os
from glob import glob

from harness.maps import CONTROL, call, judge, node, ok, say
from harness.topics import serve_town, until, within


def closed_edges() -> int:
    ok("/v1/route?from=1&to=2")
    return len(ok("/v1/traffic")["rows"])


def main() -> bool:
    first = node()
    serve_town()
    ok("/v1/incidents/crash", {"edges": [[4, 7]], "ttl": 300}, "PUT")
    ok("/v1/speeds?ttl=300", "2,3,0")
    assert closed_edges() == 2
    first.terminate()
    first.wait(60)
    os.environ.update(
        LD_PRELOAD=glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        FAKETIME="+600s" if CONTROL else "+0s",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
    )
    node()
    until("the node is back", lambda: call("/v1/route?from=1&to=2")[0] == 200)
    has_ended = within(15, lambda: closed_edges() < 2)
    say(ok("/v1/traffic"))
    return has_ended


judge(main)
