#!/usr/bin/env python3
# flake8: noqa: E501
# In a space with runs, a lease on a leasedInOrder() bag is served beside a take that gives some of
# its jobs back (its JSON is too long). CONTROL=1: the space is free-running.

import time

from harness.sized_nodes import CONTROL, call, judge, ok, pool, start, until

SOURCE = """import blackboard.api.*;
public class Queue implements Program {
  public record Job(long key, long n, String text) {}
  public record Work(long key) {}
  public record Sum(long key, long x) {}
  public void define(Rules rules) {
    %s
    var ids = rules.hashed(Long.class);
    rules.bag(Job.class, ids, Job::key).leasedInOrder();
    var sums = rules.table(Sum.class, ids, Sum::key);
    rules.rule("work", rules.bag(Work.class, ids, Work::key)).with(sums.slot()).fire((w, sum, out) -> {
      long x = 1;
      for (int i = 0; i < 2_000_000; i++) x = x * 31 + (x >>> 7) + i;
      sum.set(new Sum(w.key(), x));
    });
  }
}""" % (
    "" if CONTROL else "rules.inRuns();"
)
S = "/v1/spaces/q"


def attempt():
    start(0, "400m", "--create")
    until(lambda: call("GET", "/ready")[0] == 200)
    ok("PUT", S + "?partitions=1&source=Queue.java", SOURCE.encode())
    wrong = 0
    for key in range(3):
        for part in range(10):
            ok(
                "POST",
                S + "/tuples/Job",
                [
                    {"key": key, "n": n, "text": "\1" * 10000}
                    for n in range(30 * part, 30 * part + 30)
                ],
            )
        ok("POST", S + "/await")
        ok("POST", S + "/tuples/Work", [{"key": 0}] * 300)
        a = pool.submit(ok, "POST", S + "/tuples/Job/take?key=%d&max_tuples=200" % key)
        time.sleep(0.1)
        b = ok("POST", S + "/tuples/Job/lease?key=%d&wait_ms=5000" % key)
        taken = [t["n"] for t in a.result()["tuples"]]
        leased = [t["n"] for t in b["tuples"]]
        assert taken and leased
        oldest = ok("GET", S + "/tuples/Job?key=%d&page_size=1" % key)["tuples"][0]["n"]
        print(
            "key %d: the take got jobs %d to %d, the lease got job %d, and the oldest in the bag is %d"
            % (key, taken[0], taken[-1], leased[0], oldest)
        )
        wrong += oldest < leased[0]
    return 1 if wrong else 0


judge(attempt)
