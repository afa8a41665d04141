#!/usr/bin/env python3
# flake8: noqa: E501,E731
# A queue is filled to its quota. Four workers then take 500 jobs at a time over HTTP, each call
# under an idempotency key. The node must stay up. CONTROL=1 takes without keys. It may pass by
# chance.

import os
import time

from harness.overload import (
    CONTROL,
    call,
    cluster,
    dead,
    deploy,
    end,
    env,
    many,
    memory,
    report,
    say,
    short,
)

HEAP = env("HEAP", 256)
cluster(HEAP, env("NODES", 1))
deploy(
    "s",
    "P",
    """
import blackboard.api.*;
public class P implements Program {
  public record Job(long id, String body) {}
  public record Out(long id) {}
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    rules.bag(Job.class, ids, Job::id); rules.bag(Out.class, ids, Out::id);
  }
}""",
    2,
)
S = "/v1/spaces/s"
n = 0
BODY = "x" * env("BODY", 1000)
while (x := call(0, "POST", S + "/tuples/Job", [{"id": n + i, "body": BODY} for i in range(1000)]))[
    0
] in (200, 429):
    n += 2000 * (x[0] == 200)
"full" in str(x) or end(2, x)
n = call(0, "GET", S + "/tuples/Job/count")[1]["count"]
say(n, "jobs;", short(x))
done = []
last = time.time()
said = set()


def worker(k):
    global last
    while time.time() < last + 20 and not dead():
        s, r = call(
            0,
            "POST",
            S + "/tuples/Job/take?max_tuples=500",
            None,
            {} if CONTROL else {"Idempotency-Key": os.urandom(8).hex()},
        )
        if s == 200 and not r["tuples"]:
            return
        if s == 200:
            done.append(len(r["tuples"]))
            last = time.time()
        else:
            if str(r)[:80] not in said:
                said.add(str(r)[:80])
                say("after", sum(done), s, short(r))
            time.sleep(0.5)


many(4, worker)
time.sleep(4)
say("completed", sum(done), "of", n, memory(0))
report()
end(1, "BUG: keyed takes ended a node") if dead() else end(0, "no node ended")
