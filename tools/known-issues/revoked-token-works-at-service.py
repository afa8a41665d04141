#!/usr/bin/env python3
# flake8: noqa: E731
# `access revoke` reports success although a Meridian service has not heard, and that service goes
# on serving the token. The node restarts meanwhile, and so has no connection from it.

import shutil
import signal
import time

from harness.secured import CONTROL, main, until


def trial(c):
    c.up()
    c.run("meridian", "load", c.examples / "town.osm", "--partitions", 2)
    token, own = c.token(c.add("app", "read", "meridian")), c.add("service", "write", "meridian")
    shutil.copy(c.keys / "https.p12", own)
    service = c.serve(own, "--warm-up", 0)
    process = c.procs[-1]
    lookup = lambda: c.call(service, "GET", "/v1/route?from=9&to=2&stale=ok", token)
    until(lambda: lookup()[0] == 200, 30, "the first lookup")

    if not CONTROL:
        process.send_signal(signal.SIGSTOP)
    c.stop(1)
    c.start(1)
    c.ready(1)
    revoke = c.bb("access", "revoke", "app", check=False)
    print(f"access revoke: exit {revoke.returncode}: {revoke.said}")
    if CONTROL:
        until(lambda: lookup()[0] == 401, 30)
    c.stop(1, signal.SIGKILL)
    process.send_signal(signal.SIGCONT)
    time.sleep(20)
    reply = lookup()
    print("20 s later the revoked token gets", reply)
    return revoke.returncode == 0 and reply[0] == 200


main(trial, nodes=1)
