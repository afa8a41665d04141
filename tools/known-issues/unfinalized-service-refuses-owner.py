#!/usr/bin/env python3
# Before `cluster finalize`, the owner's token is sent to a service that runs with a named token.
# Passes if it is served. $OLD is the bin folder of 0.5.0. CONTROL=1 finalizes first.

import os
import shutil
from pathlib import Path

from harness.secured import CONTROL, Cluster, main, need, show, until


def trial(c: Cluster) -> bool:
    new, c.bin = c.bin, Path(os.environ["OLD"])
    c.up()
    c.run("meridian", "load", c.examples / "town.osm", "--partitions", 2)
    c.stop(1)
    c.bin = new
    c.up()
    if CONTROL:
        c.bb("cluster", "finalize")
    own = c.add("service", "write", "meridian")
    shutil.copy(c.keys / "https.p12", own)
    service = c.serve(own, "--warm-up", 0)

    def answer(token: str) -> int:
        return c.call(service, "GET", "/v1/status", token)[0]

    until(lambda: answer(c.token(own)) == 200, 30, "a named token at the service")
    until(lambda: answer(c.token()) == 200, 5)
    status = show("the owner's token gets", answer(c.token()))
    need(status in (200, 401, 403), "no answer")
    return status != 200


main(trial, nodes=1)
