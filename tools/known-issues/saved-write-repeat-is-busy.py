#!/usr/bin/env python3
# A write that was saved under an idempotency key is repeated while its own triggers are still being
# worked off. Passes if each repeat gets the first result. CONTROL=1 makes the jobs quick.

import threading
import time

from harness.nodes import CONTROL, Node, call, deploy, need, run, say


PROGRAM = """import blackboard.api.*;
public class Rows implements Program {
  record Job(long id, int rounds) {}
  record Odd(long id) {}
  public void define(Rules r) {
    var ids = r.hashed(Long.class);
    var odd = r.bag(Odd.class, ids, Odd::id);
    r.rule("work", r.bag(Job.class, ids, Job::id)).fire((job, out) -> {
      long x = job.id();
      for (int i = 0; i < job.rounds(); i++) x = x * 6364136223846793005L + 1;
      if (x == -1) out.emit(odd, new Odd(x));
    });
  }
}"""
JOBS = "/v1/spaces/s/tuples/Job"


def main():
    Node("n1", 0, "--create")
    deploy(0, PROGRAM, options=("--partitions", 1))

    def jobs(count):
        return [{"id": i, "rounds": 0 if CONTROL else 4_000_000} for i in range(count)]

    key = {"Idempotency-Key": "payroll"}
    first = call(0, "POST", JOBS, jobs(9000), 30, key)
    say("the first try:", first)
    need(first[0] == 200, "the first try was not saved")

    stop = threading.Event()

    def other_writer():
        for _ in range(60):
            if stop.wait(0.5):
                return
            call(0, "POST", JOBS, jobs(100), 30)

    for _ in range(4):
        threading.Thread(target=other_writer, daemon=True).start()
    time.sleep(3)
    replies = []
    for _ in range(5):
        began = time.time()
        replies.append(call(0, "POST", JOBS, jobs(9000), 30, key))
        say("a repeat, after %.1f s:" % (time.time() - began), replies[-1])
        time.sleep(1)
    stop.set()
    need(all(code in (200, 429) for code, _ in replies), "a repeat failed for another reason")
    return all(it == first for it in replies)


run(main)
