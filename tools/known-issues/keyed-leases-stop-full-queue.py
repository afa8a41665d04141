#!/usr/bin/env python3
# flake8: noqa: E501,E731
# A queue is filled to its quota. Four workers then lease 500 jobs at a time under idempotency
# keys, and complete each with a smaller output. The queue must drain. CONTROL=1 leases without
# keys. It may pass by chance.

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
cluster(HEAP, 1)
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
BODY = "x" * env("BODY", 200)
while (x := call(0, "POST", S + "/tuples/Job", [{"id": n + i, "body": BODY} for i in range(2000)]))[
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
            S + "/tuples/Job/lease?max_tuples=500&lease_ms=600000",
            None,
            {} if CONTROL else {"Idempotency-Key": os.urandom(8).hex()},
        )
        if s == 200 and not r["tuples"]:
            return
        if s == 200:
            body = [
                {"lease": l, "outputs": {"Out": [{"id": x["id"]}]} if env("OUT", 1) else {}}
                for x, l in zip(r["tuples"], r["leases"])
            ]
            s, r = call(0, "POST", S + "/leases/complete", body)
        if s == 200:
            done.append(len(body))
            last = time.time()
        else:
            if str(r)[:80] not in said:
                said.add(str(r)[:80])
                say("after", sum(done), s, short(r))
            time.sleep(0.5)


many(4, worker)
say("completed", sum(done), "of", n, memory(0))
report()
if dead():
    end(2, "the node ended")
end(0, "drained") if sum(done) == n else end(
    1, "BUG: no lease for 20 s, with none standing and", n - sum(done), "jobs left"
)
