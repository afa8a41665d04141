#!/usr/bin/env python3
# One partition has a long backlog. Passes if further writes are saved whole or refused whole.
# CONTROL=1 makes the same work a backlog of fewer jobs.

import time

from harness.nodes import CONTROL, Node, call, deploy, need, run, say, until


PROGRAM = """import blackboard.api.*;
public class Rows implements Program {
  record Job(long customer, int write, int rounds) {}
  record Done(long customer, int write, long result) {}
  public void define(Rules r) {
    var ids = r.hashed(Long.class);
    var done = r.bag(Done.class, ids, Done::customer);
    r.rule("work", r.bag(Job.class, ids, Job::customer)).fire((job, out) -> {
      long x = job.customer();
      for (int i = 0; i < job.rounds(); i++) x = x * 6364136223846793005L + 1;
      out.emit(done, new Done(job.customer(), job.write(), x));
    });
  }
}"""
TUPLES = "/v1/spaces/s/tuples/"
BACKLOG = 6000 if CONTROL else 30_000


def main():
    Node("n1", 0, "--create")
    deploy(0, PROGRAM)
    # Either backlog is a minute of work. Only the longer passes the count that follows the heap.
    first = call(
        0,
        "POST",
        TUPLES + "Job",
        [{"customer": 0, "write": 0, "rounds": 60_000_000_000 // BACKLOG}] * BACKLOG,
        30,
    )
    say("a backlog for one customer:", first)
    need(first[0] == 200, "the backlog was not saved")
    time.sleep(2)

    outcomes = {}
    for number in range(1, 4):
        jobs = [{"customer": i if i < 100 else 0, "write": number, "rounds": 0} for i in range(200)]
        began = time.time()
        outcomes[number] = call(0, "POST", TUPLES + "Job", jobs, 30)
        say("write %d of 200 jobs, after %.1f s:" % (number, time.time() - began), outcomes[number])
    need(
        until(lambda: call(0, "POST", "/v1/spaces/s/await")[1].get("finished"), 130),
        "the space did not finish",
    )
    saved = {it: call(0, "GET", TUPLES + "Done/count?write=%d" % it)[1]["count"] for it in outcomes}
    say("jobs done, by write:", saved)
    need(
        all(code in (200, 429) for code, _ in outcomes.values()),
        "a write failed for another reason",
    )
    return all(it in (0, 200) for it in saved.values())


run(main)
