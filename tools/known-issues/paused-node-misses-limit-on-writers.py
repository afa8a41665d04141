#!/usr/bin/env python3
# Node 3 is paused during the deploy that adds @OpenToWriters. As it wakes, a `write` token takes
# there, and by chance gets a tuple. CONTROL=1 pauses nothing.

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.secured import CONTROL, Cluster, deploy, main, need, show, until

TYPES = "public record Job(long id) {} public record Wish(long id) {}"
BAGS = "rules.bag(Job.class, ids, Job::id); rules.bag(Wish.class, ids, Wish::id);"
JOBS = "/v1/spaces/s/tuples/Job"


def trial(c: Cluster) -> bool:
    c.up()
    deploy(c, TYPES, BAGS)
    token = c.token(c.add("feed", "write", "s"))
    jobs = [{"id": it} for it in range(100)]
    need(c.call(c.web(1), "POST", JOBS, c.token(), jobs)[0] == 200, "the write")

    def take(job: int) -> tuple[int, str]:
        return c.call(c.web(3), "POST", f"{JOBS}/take?id={job}", token)

    until(lambda: take(99)[0] == 200, 30, "a take before the limit")
    if not CONTROL:
        c.nodes[3].send_signal(signal.SIGSTOP)
    deploy(c, TYPES, BAGS, "@OpenToWriters(P.Wish.class)")
    with ThreadPoolExecutor(16) as pool:
        replies = pool.map(take, range(16))
        time.sleep(0.5)
        c.nodes[3].send_signal(signal.SIGCONT)
        statuses = show("the takes get", [status for status, _ in replies])
    until(lambda: take(98)[0] == 403, 30, "the limit at node 3")
    return 200 in statuses


main(trial)
