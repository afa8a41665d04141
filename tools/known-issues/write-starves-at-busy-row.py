#!/usr/bin/env python3
# Tasks of 32 partitions queue for one row, and each takes about half a second. Passes if a write of
# that row, repeated for a minute, gets through. CONTROL=1 has two partitions, so the line is short.

import time

from harness.cluster import CONTROL, Cluster, main

PROGRAM = """record Model(long id, long n) {}
record Job(long id, long rounds) {}
public void define(Rules r) {
  var ids = r.hashed(Long.class);
  var models = r.table(Model.class, ids, Model::id);
  r.rule("work", r.bag(Job.class, ids, Job::id)).with(models.existing(job -> 0L))
      .fire((job, model, out) -> {
        long x = job.id() + 1;
        for (long i = 0; i < job.rounds(); i++) x = x * 6364136223846793005L + (x >>> 17) + 1;
        model.set(new Model(0, model.get().n() + (x == 42 ? 2 : 1)));
      });
}"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        assert c.deploy("s", PROGRAM, 2 if CONTROL else 32)[0] == 200
        row = [{"id": 0, "n": 0}]
        c.write("s", "Model", row)
        c.write("s", "Job", [{"id": i, "rounds": 250_000_000} for i in range(1, 1000)])
        time.sleep(15)
        end = time.time() + 60
        while time.time() < end:
            status, reply = c.call("POST", "/v1/spaces/s/tuples/Model", row, key="one")
            print(status, reply)
            if status == 200:
                return False
            assert status in (429, 503)
            time.sleep(1)
        return True


main(test)
