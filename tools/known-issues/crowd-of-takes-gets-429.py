#!/usr/bin/env python3
# flake8: noqa: E501
# 800 workers each take their own jobs from 1,024 partitions, without the key. None may be refused.
# CONTROL=1 has 10 of them at a time.

from concurrent.futures import ThreadPoolExecutor

from harness.sized_nodes import CONTROL, call, cluster, healthy, judge, ok

SOURCE = b"""import blackboard.api.*;
public class Queue implements Program {
  public record Job(long id, long worker) {}
  public void define(Rules rules) { rules.bag(Job.class, rules.hashed(Long.class), Job::id); }
}"""
S = "/v1/spaces/d"
WORKERS = 800


def work(worker: int) -> list:
    return [call("POST", S + "/tuples/Job/take?worker=%d" % worker) for _ in range(3)]


def attempt() -> int:
    cluster(*["256m"] * 3)
    ok("PUT", S + "?partitions=1024&source=Queue.java", SOURCE)
    healthy()
    ok("POST", S + "/tuples/Job", [{"id": i, "worker": i % WORKERS} for i in range(2 * WORKERS)])
    with ThreadPoolExecutor(10 if CONTROL else WORKERS) as pool:
        replies = [reply for some in pool.map(work, range(WORKERS)) for reply in some]
    refused = [reply for reply in replies if reply[0] != 200]
    print(len(refused), "of", len(replies), "were refused:", set(map(str, refused)))
    return 1 if any(status == 429 for status, _ in refused) else 2 if refused else 0


judge(attempt)
