#!/usr/bin/env python3
# flake8: noqa: E501,E731
# A task makes a table of 6000 by 6000 shorts: 72 MB, under a sixth of a heap of 512 MiB. It must
# fire. CONTROL=1 uses as many bytes of ints.


from harness.overload import CONTROL, call, cluster, deploy, end

cluster(512, 1)
deploy(
    "s",
    "P",
    """
import blackboard.api.*;
public class P implements Program {
  public record Job(int n) {}
  public record Done(int n) {}
  public void define(Rules rules) {
    var ids = rules.hashed(Integer.class);
    var done = rules.bag(Done.class, ids, Done::n);
    rules.rule("align", rules.bag(Job.class, ids, Job::n)).fire((j, out) -> {
      var table = %s;
      out.emit(done, new Done(table.length));
    });
  }
}"""
    % ("new int[j.n()][j.n() / 2]" if CONTROL else "new short[j.n()][j.n()]"),
    1,
)
S = "/v1/spaces/s"
call(0, "POST", S + "/tuples/Job", [{"n": 6000}])[0] == 200 or end(2, "no write")
call(0, "POST", S + "/await?wait_ms=25000")[1].get("finished") or end(2, "not finished")
parked = call(0, "GET", S + "/parked")[1]["tasks"]
end(1, "BUG: parked:", parked[0]["error"]) if parked else end(0, "fired")
