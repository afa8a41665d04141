#!/usr/bin/env python3
# A rule's outputs fill the quota in the middle of a run. A full node should still give up tuples,
# so that the work can finish. CONTROL=1 is the same program without runs.

import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Job(long id) {} record Image(long id, byte[] pixels) {}
public void define(Rules r) {
  %s
  var ids = r.hashed(Long.class);
  var images = r.bag(Image.class, ids, Image::id);
  r.rule("render", r.bag(Job.class, ids, Job::id))
      .fire((job, out) -> out.emit(images, new Image(job.id(), new byte[100_000])));
}"""
SPACE = "/v1/spaces/s/"


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1, heap="200m") as c:
        if c.deploy("s", PROGRAM % ("" if CONTROL else "r.inRuns();"), 3)[0] != 200:
            raise Harness("the deploy failed")
        c.write("s", "Job", [{"id": job} for job in range(1500)])
        c.until(
            "a full space",
            lambda: "lack of room" in repr(c.call("POST", SPACE + "await?wait_ms=1000")),
        )
        taken, end = 0, time.time() + 20
        while taken < 200 and time.time() < end:
            status, reply = c.call("POST", SPACE + "tuples/Image/take?max_tuples=10")
            taken += len(reply["tuples"]) if status == 200 else 0
        print("took", taken, "and last got", status, str(reply)[:300])
        return taken < 200


main(test)
