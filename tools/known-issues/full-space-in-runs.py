#!/usr/bin/env python3
# flake8: noqa: E501
# In a space that works in runs, a rule's outputs fill the quota, so the run stalls. A consumer
# then tries to take the outputs. Either that works, or its error names a way out that does.
# CONTROL=1 is the same program without runs.

import time

from harness.overload import CONTROL, call, cluster, deploy, end, env, report, say, short, until

HEAP = env("HEAP", 200)
S = "/v1/spaces/s"
JOBS = 1500
cluster(HEAP)
deploy(
    "s",
    "Render",
    """import blackboard.api.*;
public class Render implements Program {
  record Job(long id) {}
  record Image(long id, byte[] pixels) {}
  public void define(Rules r) {
    %s
    var ids = r.hashed(Long.class);
    var images = r.bag(Image.class, ids, Image::id);
    r.rule("render", r.bag(Job.class, ids, Job::id)).fire((job, out) -> out.emit(images, new Image(job.id(), new byte[100000])));
  }
}"""
    % ("" if CONTROL else "r.inRuns();"),
    3,
)
s, r = call(0, "POST", S + "/tuples/Job", [{"id": i} for i in range(JOBS)])
s == 200 or end(2, s, r)
until(30, lambda: "lack of room" in repr(call(0, "POST", S + "/await?wait_ms=1000"))) or end(
    2, "the space did not fill"
)
say(short(call(0, "POST", S + "/await?wait_ms=1000")))
taken = 0
limit = time.time() + 10
while taken < 200 and time.time() < limit:
    s, r = call(0, "POST", S + "/tuples/Image/take?max_tuples=10")
    taken += len(r["tuples"]) if s == 200 else 0
report()
if taken:
    end(0, "tuples were given up")
end(int("take tuples out" in repr(r)), "nothing was taken; the last reply:", s, short(r))
