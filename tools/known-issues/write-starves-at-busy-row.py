#!/usr/bin/env python3
# Tasks of 192 partitions queue for one row, each partition for a tenth of a second. Passes if a
# command can still read it and write it. CONTROL=1 has 16 partitions, so the line is shorter than 5
# s.
# It can pass by chance.

import time

from harness.cluster import CONTROL, Cluster, main
from harness.outage import each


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
COMMANDS = [("read", "Model", "--key", "0"), ("write", "Model", '[{"id": 0, "n": 0}]')]


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1, heap="900m", cores=3) as c:
        assert c.deploy("s", PROGRAM, 16 if CONTROL else 192)[0] == 200
        c.write("s", "Model", [{"id": 0, "n": 0}])
        c.write("s", "Job", [{"id": i, "rounds": 3_000_000} for i in range(1, 40000)])
        time.sleep(15)
        results = each(lambda words: c.cli(*words, "--space", "s"), COMMANDS * 2)
        print(results)
        return any(code for code, _ in results)


main(test)
