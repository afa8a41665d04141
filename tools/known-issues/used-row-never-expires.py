#!/usr/bin/env python3
# Tasks of other partitions keep reading a row that is due. Passes if it goes within 70 s. CONTROL=1
# has them read a row that is not due.

import datetime
import time

from harness.cluster import CONTROL, Cluster, main


PROGRAM = """record Permit(long id, Instant at) {}
record Step(long id, long permit) {}
public void define(Rules r) {
  var ids = r.hashed(Long.class);
  var permits = r.table(Permit.class, ids, Permit::id);
  permits.expireAfter(Duration.ofSeconds(5), Permit::at);
  var steps = r.bag(Step.class, ids, Step::id);
  r.rule("step", steps).with(permits.slot(Step::permit)).fire((step, permit, out) -> {
    if (permit.exists()) out.emit(steps, step);
  });
}"""


def test(folder: str) -> bool:
    with Cluster(folder) as c:
        assert c.deploy("s", PROGRAM, 4)[0] == 200
        now = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        c.write("s", "Permit", [{"id": 1, "at": now}, {"id": 9, "at": "2999-01-01T00:00:00Z"}])
        c.write("s", "Step", [{"id": 100 + i, "permit": 9 if CONTROL else 1} for i in range(20)])
        for _ in range(8):
            time.sleep(10)
            if not c.read("s", "Permit", "id=1"):
                return False
        return True


main(test)
