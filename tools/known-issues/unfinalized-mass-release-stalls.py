#!/usr/bin/env python3
# A node of the release in $OLD is upgraded, and 2.4 million leases are released while a run is
# open. Writes must go on as the next run begins. CONTROL=1 finalizes the upgrade first.

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import CONTROL, Cluster, main

COUNT, BATCH = 2_400_000, 20_000
PROGRAM = """record Job(long id) {} record Gate(long id) {} record Memo(long id) {}
public void define(Rules r) {
  r.inRuns();
  var ids = r.hashed(Long.class);
  r.bag(Job.class, ids, Job::id);
  r.bag(Memo.class, ids, Memo::id);
  r.rule("gate", r.bag(Gate.class, ids, Gate::id)).fire((gate, out) -> {});
}"""
SPACE = "/v1/spaces/s/"


def test(folder: str) -> bool:
    with Cluster(os.environ["OLD"], nodes=1, heap="3g") as c:
        c.signal(0, "SIGTERM")
        c.procs[0].wait(60)
        c.bin = os.path.join(folder, "blackboard")
        c.start(0)
        c.healthy()
        assert not CONTROL or c.cli("cluster", "finalize")[0] == 0
        assert c.deploy("s", PROGRAM, 1)[0] == 200
        for first in range(0, COUNT, BATCH):
            c.write("s", "Job", [{"id": first + i} for i in range(BATCH)])
        leases = []
        while len(leases) < COUNT:
            path = f"{SPACE}tuples/Job/lease?lease_ms=3600000&max_tuples={BATCH}"
            leases += c.must("POST", path)["leases"]
        c.must("POST", SPACE + "rules/gate/pause")
        c.write("s", "Gate", [{"id": 1}])
        time.sleep(1)
        for first in range(0, COUNT, BATCH):
            c.must("POST", SPACE + "leases/release", leases[first : first + BATCH])
        resumed = ThreadPoolExecutor().submit(c.must, "POST", SPACE + "rules/gate/resume")
        end = time.monotonic() + 15
        slowest = 0.0
        while time.monotonic() < end:
            began = time.monotonic()
            c.write("s", "Memo", [{"id": 1}])
            slowest = max(slowest, time.monotonic() - began)
        resumed.result()
        print(f"the slowest write took {slowest:.1f} s")
        return slowest > 3


main(test)
