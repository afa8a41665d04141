#!/usr/bin/env python3
# Six equal nodes and two partitions, so on different nodes. A worker completes jobs of one with
# outputs at the other until it is refused. CONTROL=1: the jobs lie on the outputs' own partition.

import time

from harness.sized_nodes import CONTROL, call, cluster, dead, healthy, judge, ok

SOURCE = b"""import blackboard.api.*;
public class Log implements Program {
  public record Job(long queue, long account, String text) {}
  public record Done(long account, String text) {}
  public void define(Rules rules) {
    rules.bag(Job.class, rules.ranged(2), Job::queue);
    rules.bag(Done.class, rules.ranged(2), Done::account);
  }
}"""
S = "/v1/spaces/d"
FROM = 1 if CONTROL else 0


def attempt():
    cluster(*["128m"] * 6)
    ok("PUT", S + "?partitions=2&source=Log.java", SOURCE)
    healthy()
    for batch in range(200):
        status, reply = call(
            "POST", S + "/tuples/Job", [{"queue": FROM, "account": 1, "text": "x" * 200000}] * 6
        )
        for _ in range(6):
            if status == 200:
                status, reply = call("POST", S + "/tuples/Job/lease?queue=%d" % FROM)
            if status == 200:
                status, reply = call(
                    "POST",
                    S + "/leases/%s/complete" % reply["lease"],
                    {"Done": [{"account": 1, "text": "y" * 200000}]},
                )
        if status != 200 or dead():
            print(status, reply)
            break
    for _ in range(20):
        dead() or time.sleep(1)
    print("confirmed: %d MB; dead nodes: %s" % (batch * 1.2, dead()))
    problems = call("GET", "/v1/cluster")[1].get("problems")
    print(problems)
    if dead() or "MiB allowed" in str(problems):
        return 1  # A node has died, or holds more than its whole account.
    return 0 if status in (429, 503) else 2


judge(attempt)
