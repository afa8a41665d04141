#!/usr/bin/env python3
# flake8: noqa: E501
# Tasks recurse less and less deeply, and then parse a duration, until one just reaches that call.
# Another space must still be able to parse one. CONTROL=1 starts with a shallow task. It may pass
# by chance.

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Job(long id, int depth) {} record Done(long id, long seconds) {}
static long down(int depth) { return depth == 0 ? java.time.Duration.parse("PT1S").toSeconds() : 1 + down(depth - 1); }
public void define(Rules r) { var ids = r.hashed(Long.class); var done = r.bag(Done.class, ids, Done::id);
  r.rule("parse", r.bag(Job.class, ids, Job::id)).fire((j, out) -> out.emit(done, new Done(j.id(), down(j.depth())))); }"""


def test(folder):
    with Cluster(folder, nodes=1) as c:
        for space in ("deep", "other"):
            if c.deploy_cli(space, PROGRAM, "--partitions", "1")[0]:
                raise Harness("a deploy failed")
        depths = [0] * CONTROL + list(range(150_000, 0, -40))
        c.write("deep", "Job", [{"id": 1, "depth": depth} for depth in depths])
        print(c.finish("deep", 60000))
        c.write("other", "Job", [{"id": 1, "depth": 0}])
        c.finish("other")
        print(c.must("GET", "/v1/spaces/other/parked"))
        return not c.read("other", "Done")


main(test)
