#!/usr/bin/env python3
# flake8: noqa: E501
# A completion's output goes to another partition, which is busy. After the 200, an ordered take at
# that key must get it, as it is the first. CONTROL=1: the job lies on the output's own partition.


from harness.sized_nodes import CONTROL, call, judge, ok, start, until

SOURCE = b"""import blackboard.api.*;
public class Steps implements Program {
  public record Job(long key) {}
  public record Ticket(long queue, long rank) {}
  public record Work(long key) {}
  public record Sum(long key, long x) {}
  public void define(Rules rules) {
    var ids = rules.ranged(2);
    rules.bag(Job.class, ids, Job::key);
    rules.bag(Ticket.class, ids, Ticket::queue).index().on(Ticket::queue).sortedBy(Ticket::rank);
    var sums = rules.table(Sum.class, ids, Sum::key);
    rules.rule("work", rules.bag(Work.class, ids, Work::key)).with(sums.slot()).fire((w, sum, out) -> {
      long x = 1;
      for (int i = 0; i < 500_000; i++) x = x * 31 + (x >>> 7) + i;
      sum.set(new Sum(w.key(), x));
    });
  }
}"""
S = "/v1/spaces/q"
FROM = 1 if CONTROL else 0


def attempt():
    start(0, "400m", "--create")
    until(lambda: call("GET", "/ready")[0] == 200)
    ok("PUT", S + "?partitions=2&source=Steps.java", SOURCE)
    wrong = 0
    ok("POST", S + "/tuples/Job", [{"key": FROM}] * 20)
    ok("POST", S + "/tuples/Ticket", [{"queue": 1, "rank": 1000}] * 20)
    ok("POST", S + "/tuples/Work", [{"key": 1}] * 15000)
    for rank in range(20, 0, -1):
        lease = ok("POST", S + "/tuples/Job/lease?key=%d" % FROM)["lease"]
        ok("POST", S + "/leases/%s/complete" % lease, {"Ticket": [{"queue": 1, "rank": rank}]})
        got = ok("POST", S + "/tuples/Ticket/take?queue=1&order_by=rank")["tuples"][0]["rank"]
        if got != rank:
            wrong += 1
            print("rank %d was confirmed, and the take then got rank %d" % (rank, got))
    print(wrong, "of 20 wrong")
    return 1 if wrong else 0


judge(attempt)
