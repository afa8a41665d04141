#!/usr/bin/env python3
# Four writers flood tier 0 for 30 s, and a slow rule is in tier 1. Passes if the work is done
# within 20 s of their end. CONTROL=1 puts that rule in tier 0.

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness.small_heaps import CONTROL, call, deploy, end, start, until

SOURCE = """import blackboard.api.*;
public class P implements Program {
  record Order(long id) {}
  record Job(long id) {}
  record Result(long id, long value) {}
  public void define(Rules r) {
    var tiers = r.inTiers(1, 1);
    var ids = r.hashed(Long.class);
    var keys = tiers.in(TIER, ids);
    var jobs = r.bag(Job.class, keys, Job::id);
    r.rule("pass on", r.bag(Order.class, ids, Order::id))
        .fire((order, out) -> out.emit(jobs, new Job(order.id())));
    r.rule("work", jobs).with(r.table(Result.class, keys, Result::id).slot())
        .fire((job, result, out) -> {
          long x = job.id();
          for (int i = 0; i < 20000; i++) x = x * 6364136223846793005L + (x >>> 9);
          result.set(new Result(job.id(), x));
        });
  }
}"""
ORDERS = json.dumps([{"id": i} for i in range(2000)])


def flood(until_time: float) -> int:
    saved = 0
    while time.time() < until_time:
        saved += call(0, "POST", "/v1/spaces/s/tuples/Order", ORDERS)[0] == 200
        time.sleep(0.03)
    return saved


start(0, 1500)
until(120, lambda: call(0, "GET", "/ready")[0] == 200) or end(2, "the node did not start")
deploy("s", "P", SOURCE.replace("TIER", "0" if CONTROL else "1"), 2)
with ThreadPoolExecutor(4) as writers:
    writes = sum(writers.map(flood, [time.time() + 30] * 4))
status, progress = call(0, "POST", "/v1/spaces/s/await?wait_ms=20000")
status == 200 or end(2, "await failed:", progress)
end(0 if progress["finished"] else 1, f"after {writes} writes:", progress)
