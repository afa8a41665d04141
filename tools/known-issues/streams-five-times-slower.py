#!/usr/bin/env python3
# flake8: noqa: E501,E731
# The same sum as a loop and as a stream, about 1 s of processor time in 0.3.0. Both must fire.
# CONTROL=1 uses the loop twice. It may pass by chance.


from harness.overload import CONTROL, NODES, call, cluster, deploy, end, say

cluster(512, 1)
deploy(
    "s",
    "P",
    """
import blackboard.api.*;
import java.util.stream.*;
public class P implements Program {
  public record Job(int n, boolean stream) {}
  public record Done(int n, long sum) {}
  static long loop(int n) { long s = 0; for (int i = 0; i < n; i++) { int t = 0; for (int k = 0; k < 20000; k++) t += i ^ k; s += t; } return s; }
  static long stream(int n) { return IntStream.range(0, n).mapToLong(i -> IntStream.range(0, 20000).map(k -> i ^ k).sum()).sum(); }
  public void define(Rules rules) {
    var ids = rules.hashed(Integer.class);
    var done = rules.bag(Done.class, ids, Done::n);
    rules.rule("pairs", rules.bag(Job.class, ids, Job::n)).fire((j, out) -> out.emit(done, new Done(j.n(), j.stream() ? stream(j.n()) : loop(j.n()))));
  }
}""",
    1,
)
S = "/v1/spaces/s"


def cpu():
    return sum(map(int, open(f"/proc/{NODES[0].pid}/stat").read().split()[13:15])) / 100


for n, st in [(120000, False)] + [(120000, not CONTROL)] * 3:
    c = cpu()
    call(0, "POST", S + "/tuples/Job", [{"n": n, "stream": st}])
    r = call(0, "POST", S + "/await?wait_ms=28000")[1]
    say("stream" if st else "loop", "%.2f s of processor" % (cpu() - c), r)
    r.get("finished") or end(2, "not finished")
parked = call(0, "GET", S + "/parked")[1]["tasks"]
end(1, "BUG: parked:", parked[0]["error"]) if parked else end(0, "fired")
