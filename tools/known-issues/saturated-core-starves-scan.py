#!/usr/bin/env python3
# Five nodes share one core with 24 busy loops. Two clients write to a space with runs, and a node
# is restarted every 100 s. A scan, which is repeated while it gets 503, must succeed within 240 s.
# It can pass by chance. CONTROL=1 leaves the nodes their cores.

import os
import subprocess
import threading
import time

from harness.cluster import CONTROL, Cluster, main

LIMIT_SECONDS = 240
PROGRAM = """record Job(long id, int hops) {} record Done(long id) {}
public void define(Rules r) {
  r.inRuns();
  var ids = r.hashed(Long.class);
  var jobs = r.bag(Job.class, ids, Job::id);
  r.rule("hop", jobs).with(r.table(Done.class, ids, Done::id).slot()).fire((job, done, out) -> {
    if (job.hops() > 0) out.emit(jobs, new Job((job.id() * 31 + 7) % 2000, job.hops() - 1));
    else done.set(new Done(job.id()));
  });
}"""


def saturate(c: Cluster) -> None:
    core = max(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {core})
    for node in c.procs.values():
        words = ["taskset", "--all-tasks", "--pid", "--cpu-list", str(core), str(node.pid)]
        subprocess.run(words, stdout=subprocess.DEVNULL)
    for i in range(24):
        c.procs[f"loop {i}"] = subprocess.Popen(["sh", "-c", "while :; do :; done"])


def write(c: Cluster, node: int, over: threading.Event) -> None:
    jobs = [{"id": it, "hops": 5} for it in range(200)]
    while not over.wait(0.2):
        c.call("POST", "/v1/spaces/s/tuples/Job", jobs, node, key=os.urandom(8).hex())


def restart(c: Cluster, over: threading.Event) -> None:
    for node in 2, 3, 4:
        if over.wait(40):
            return
        c.kill(node)
        if over.wait(10):
            return
        c.start(node)
        over.wait(50)


def a_scan_outlasts_the_limit(c: Cluster) -> bool:
    began = answered = time.monotonic()
    while answered - began < 60:
        status, reply = c.call("GET", "/v1/spaces/s/tuples/Done?page_size=10000")
        assert status in (0, 200, 503), reply
        if status == 200:
            answered = time.monotonic()
        elif time.monotonic() - answered > LIMIT_SECONDS:
            print("the last try got", status, reply)
            return True
        time.sleep(0.5)
    return False


def test(folder: str) -> bool:
    with Cluster(folder, nodes=5, heap="300m") as c:
        assert c.deploy("s", PROGRAM, 16)[0] == 200
        c.healthy()
        if not CONTROL:
            saturate(c)
        over = threading.Event()
        for node in 0, 1:
            threading.Thread(target=write, args=(c, node, over), daemon=True).start()
        threading.Thread(target=restart, args=(c, over), daemon=True).start()
        try:
            return a_scan_outlasts_the_limit(c)
        finally:
            over.set()


main(test)
