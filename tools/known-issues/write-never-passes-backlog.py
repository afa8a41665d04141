#!/usr/bin/env python3
# A key always has 20 s of triggers that use its row, and a node tries a write for 8 s.
# Passes if the row's write, repeated under one idempotency key, is confirmed within a minute.
# CONTROL=1 has a backlog of 2 s.

import time

from harness.small_heaps import CONTROL, call, deploy, end, healthy, say, start, until, write

SOURCE = """import blackboard.api.*;
public class P implements Program {
  record Job(long key, long seed, int rounds) {} record Setting(long key, long value) {}
  public void define(Rules rules) {
    var keys = rules.hashed(Long.class);
    var jobs = rules.bag(Job.class, keys, Job::key);
    rules.rule("work", jobs).with(rules.table(Setting.class, keys, Setting::key).slot())
        .fire((job, setting, out) -> {
      long x = job.seed() + setting.orElse(new Setting(0, 0)).value();
      for (int i = 0; i < 3_000_000; i++) x = x * 31 + (x >>> 7) + i;
      if (job.rounds() > 0 || x == 0) out.emit(jobs, new Job(job.key(), x, job.rounds() - 1));
    });
  }
}"""
SPACE = "/v1/spaces/s/"


def write_backlog(count: int, rounds: int) -> None:
    write("s", "Job", [{"key": 1, "seed": it, "rounds": rounds} for it in range(count)])


def jobs_per_second() -> float:
    began = time.monotonic()
    write_backlog(400, 0)
    assert call(0, "POST", SPACE + "await?wait_ms=60000", timeout=70)[1]["finished"]
    return 400 / (time.monotonic() - began)


def is_confirmed() -> bool:
    row = [{"key": 1, "value": 1}]
    status, reply = call(0, "POST", SPACE + "tuples/Setting", row, {"Idempotency-Key": "row"})
    say(status, reply)
    assert status in (200, 503)
    return status == 200


start(0, 400)
until(60, lambda: healthy(1)) or end(2, "the node did not start")
deploy("s", "P", SOURCE, 1)
pace = max(jobs_per_second(), jobs_per_second())
write_backlog(int(pace * (2 if CONTROL else 20)), 1000)
end(0 if until(60, is_confirmed) else 1)
