#!/usr/bin/env python3
# flake8: noqa: E501
# A queue of large jobs with a sorted index. Workers lease the oldest job, one each, at the same
# time. No node may end: a lease may wait or get 429. CONTROL=1 leaves out order_by.


from harness.small_heaps import (
    CONTROL,
    call,
    cluster,
    deploy,
    end,
    env,
    judge_nodes,
    many,
    memory,
    say,
    tally,
    write,
)

HEAP, PARTS, SIZE, COUNT, WORKERS = (
    env("HEAP", 256),
    env("PARTS", 0),
    env("SIZE", 500000),
    env("COUNT", 100),
    env("WORKERS", 64),
)
cluster(HEAP)
deploy(
    "s",
    "P",
    """import blackboard.api.*;
public class P implements Program {
  record Job(long id, long at, String text) {}
  public void define(Rules r) { r.bag(Job.class, r.hashed(Long.class), Job::id).index().sortedBy(Job::at); }
}""",
    PARTS,
)
for i in range(COUNT):
    write("s", "Job", [{"id": i, "at": i, "text": "x" * SIZE}])
say(memory(0))


def work(_):
    s, r = call(
        0,
        "POST",
        "/v1/spaces/s/tuples/Job/lease?lease_ms=5000" + ("" if CONTROL else "&order_by=at"),
    )
    if s == 200 and r["leases"]:
        call(0, "POST", "/v1/spaces/s/leases/release", r["leases"])
    return s


served = 0
for _ in range(5):
    got = tally(many(WORKERS, work))
    served += got.get(200, 0)
    say(got)
    if 0 in got:
        break
judge_nodes()
end(0 if served else 2, "no node ended;", served, "leases were served")
