#!/usr/bin/env python3
# flake8: noqa: E501
# During a run, a completion's output goes to a last-wins bag at another partition. After the 200,
# the same client writes a newer value, which must stay. CONTROL=1: the job lies on the output's own
# partition.

import time

from harness.sized_nodes import CONTROL, call, judge, ok, start, until

SOURCE = b"""import blackboard.api.*;
public class Steps implements Program {
  public record Job(long key) {}
  public record Status(long order, String text) {}
  public record Work(long key) {}
  public record Sum(long key, long x) {}
  public void define(Rules rules) {
    rules.inRuns();
    var ids = rules.ranged(2);
    rules.bag(Job.class, ids, Job::key);
    rules.bag(Status.class, ids, Status::order).merge((waiting, arrived) -> arrived);
    var sums = rules.table(Sum.class, ids, Sum::key);
    rules.rule("work", rules.bag(Work.class, ids, Work::key)).with(sums.slot()).fire((w, sum, out) -> {
      long x = 1;
      for (int i = 0; i < 500_000; i++) x = x * 31 + (x >>> 7) + i;
      sum.set(new Sum(w.key(), x));
    });
  }
}"""
S = "/v1/spaces/q"
FROM = 1 if CONTROL else 0


def attempt():
    start(0, "400m", "--create")
    until(lambda: call("GET", "/ready")[0] == 200)
    ok("PUT", S + "?partitions=2&source=Steps.java", SOURCE)
    wrong = 0
    ok("POST", S + "/tuples/Job", [{"key": FROM}] * 10)
    for _ in range(10):
        lease = ok("POST", S + "/tuples/Job/lease?key=%d" % FROM)["lease"]
        ok("POST", S + "/tuples/Work", [{"key": 1}] * 700)
        time.sleep(0.05)
        ok("POST", S + "/leases/%s/complete" % lease, {"Status": [{"order": 1, "text": "first"}]})
        ok("POST", S + "/tuples/Status", [{"order": 1, "text": "second"}])
        wrong += ok("GET", S + "/tuples/Status?order=1")["tuples"][0]["text"] != "second"
    print("the earlier completion overwrote the later write in %d of 10 rounds" % wrong)
    return 1 if wrong else 0


judge(attempt)
