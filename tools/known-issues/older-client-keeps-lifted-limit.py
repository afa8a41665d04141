#!/usr/bin/env python3
# A client with its own copy of the program refuses what the deployed program has opened.

import time

from harness.secured import CONTROL, deploy, java, main, need, show

TYPES = "public record Job(long id) {} public record Memo(long id) {}"
BODY = "rules.bag(Job.class, ids, Job::id); rules.bag(Memo.class, ids, Memo::id);"
LIMIT = "@OpenToWriters({P.Memo.class})"
OWN = "own" == "own"


def trial(c):
    c.up()
    deploy(c, TYPES, BODY)
    deploy(c, TYPES, BODY, LIMIT)
    app = c.add("app", "write", "s")
    need(
        c.call(
            c.web(1), "POST", "/v1/spaces/s/tuples/Job", c.token(), [{"id": i} for i in range(50)]
        )[0]
        == 200,
        "no jobs",
    )
    lift = (
        lambda: deploy(c, TYPES, BODY, "@OpenToWriters({P.Memo.class, P.Job.class})")
        if OWN
        else c.bb("rollback", "--space", "s")
    )
    if CONTROL:
        lift()
    worker = java(c, "Worker.java", app, "own" if OWN and not CONTROL else "downloaded")
    c.procs.append(worker)
    need(worker.stdout.readline() == "ready\n", "no worker")
    if not CONTROL:
        lift()
    for _ in range(3 if OWN else 9):
        print("write" if OWN else "take", file=worker.stdin, flush=True)
        said = show("the client", worker.stdout.readline().strip())
        if said.startswith("ok"):
            return False
        need(said.startswith("FORBIDDEN"), said)
        time.sleep(5)
    return True


main(trial, nodes=1)
