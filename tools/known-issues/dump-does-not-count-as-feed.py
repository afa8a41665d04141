#!/usr/bin/env python3
# flake8: noqa: E731
# Sends speeds with 'meridian traffic --cluster', and reads the feed's age at a service. CONTROL=1
# sends them with --url.

import time

from harness.alerts import load_grid, meridian, metrics, serve
from harness.nodes import CONTROL, Node, PORT, WORK, address, call, need, run, say, until


def main():
    Node("n1", 0, "--create", env={"BLACKBOARD_JAVA_OPTS": "-Xmx600m -XX:TieredStopAtLevel=1"})
    load_grid()
    serve(10)
    need(call(10, "POST", "/v1/speeds", "1,2,9\n")[0] == 200, "the first speed")
    where = ("--url", "http://127.0.0.1:%d" % (PORT + 21)) if CONTROL else ("--cluster", address(0))
    for speed in range(10, 26):
        time.sleep(3)
        open(WORK + "/s.csv", "w").write("1,2,%d\n" % speed)
        began = time.time()
        need(meridian("traffic", *where, "--speeds", "s.csv").wait(90) == 0, "traffic")
        age = lambda: metrics(10)["meridian_feed_age_seconds"]
        counted = until(lambda: age() <= time.time() - began + 1, 10, 1)
        say(
            "speeds were saved under %.0f s ago; the feed's age is %.0f s"
            % (time.time() - began, age())
        )
        if not counted:
            return False
    return True


run(main)
