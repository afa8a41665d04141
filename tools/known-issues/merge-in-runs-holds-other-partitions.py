#!/usr/bin/env python3
# In a space with runs, a bag that is large at partition 0 gains a merge. While that partition
# regroups, writes to the other must go on. CONTROL=1 is the same program without runs.

import time
from concurrent.futures import ThreadPoolExecutor

from harness.one_node import CONTROL, call, deploy, judge, node, ok, write

RECORDS = "record Sum(long key, long n) {} record Memo(long key) {}"
BODY = (
    ("" if CONTROL else "rules.inRuns();")
    + """var keys = rules.ranged(2);
rules.bag(Memo.class, keys, Memo::key);
rules.bag(Sum.class, keys, Sum::key)%s;"""
)
# A costly merge stands in for millions of tuples.
MERGE = """.merge((a, b) -> {
  long n = a.n();
  for (int i = 0; i < 150_000; i++) n = (n ^ n >>> 7) * 31 + b.n();
  return new Sum(a.key(), n);
})"""


def main() -> bool:
    node()
    first = deploy("s", RECORDS, BODY % "", 2)["program"]
    write("s", "Sum", [{"key": 0, "n": n} for n in range(30_000)])
    ok("POST", "s/await")
    deployed = ThreadPoolExecutor().submit(deploy, "s", RECORDS, BODY % MERGE)
    while not deployed.done() and ok("GET", "s")["program"] == first:
        time.sleep(0.1)
    slowest = 0.0
    for _ in range(20):
        began = time.monotonic()
        print(call("POST", "s/tuples/Memo", [{"key": 1}]))
        slowest = max(slowest, time.monotonic() - began)
        time.sleep(0.2)
    failure = deployed.exception()
    assert not failure or "is saved" in str(failure)
    print(f"the slowest write took {slowest:.1f} s")
    return slowest > 3


judge(main)
