#!/usr/bin/env python3
# Queues five minutes of tasks of 2.5 s at one key, and reads the metrics that two alerts use.
# CONTROL=1 queues tasks of 0.1 s.

import time

from harness.alerts import metrics
from harness.nodes import CONTROL, Node, call, deploy, need, run, say, until

SOURCE = """import blackboard.api.*;
public class P implements Program {
  record Job(long key, long rounds) {} record Done(long key, long sum) {}
  public void define(Rules r) {
    var ids = r.hashed(Long.class); var done = r.bag(Done.class, ids, Done::key);
    r.rule("work", r.bag(Job.class, ids, Job::key)).fire((job, out) -> {
      long x = 1 / job.rounds() + 1;
      for (long i = 0; i < job.rounds(); i++) x = (x * 31 + i) % 1000003;
      out.emit(done, new Done(job.key(), x));
    });
  }
}"""


def main():
    Node("n1", 0, "--create")
    deploy(0, SOURCE, "P")

    def put(jobs):
        need(call(0, "POST", "/v1/spaces/s/tuples/Job", jobs)[0] == 200, "write")

    def cpu():
        return metrics(0)["blackboard_cpu_seconds_total"]

    for _ in range(2):
        before = cpu()
        put([{"key": 1, "rounds": 10**8}])
        call(0, "POST", "/v1/spaces/s/await")
        cost = cpu() - before
    put([{"key": 1, "rounds": 0}])
    need(
        until(lambda: metrics(0).get('blackboard_failed_tasks{space="s"}') == 1, 20),
        "no task is parked",
    )
    seconds = 0.1 if CONTROL else 2.5
    put([{"key": 1, "rounds": int(10**8 * seconds / cost)}] * int(300 / seconds))
    time.sleep(70)
    scrapes = []
    for _ in range(8):
        now = metrics(0)
        time.sleep(1)
        scrapes.append(
            [
                now.get('blackboard_%s{space="s"}' % name, 0)
                for name in ("oldest_wait_seconds", "failed_tasks")
            ]
        )
    say("tasks have waited over 70 s, and one is parked; the scrapes say", scrapes)
    return all(wait > 60 and parked > 0 for wait, parked in scrapes)


run(main)
