#!/usr/bin/env python3
# Tasks read two small rows. Some partitions are down, and 30,000 tasks wait for them.
# Passes if later tasks that need only healthy partitions go on. CONTROL=1 has no waiting tasks.

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.commands import CONTROL, call, deploy, judge, log, once, send, until, up

ROWS = range(0, 12_800_000, 50_000)
PROGRAM = """public class P implements Program {
  record Doc(long id, String text) {}
  record Compare(long at, long id, long one, long other) {}
  record Done(long at, long id) {}
  public void define(Rules rules) {
    var ids = rules.ranged(12_800_000);
    var docs = rules.table(Doc.class, ids, Doc::id);
    var done = rules.table(Done.class, ids, Done::at);
    rules.rule("compare", rules.bag(Compare.class, ids, Compare::at))
        .with(docs.existing(Compare::one))
        .with(docs.existing(Compare::other))
        .with(done.slot())
        .fire((it, one, other, result, out) -> result.set(new Done(it.at(), it.id())));
  }
}"""


def is_up(row: int) -> bool:
    try:
        return once("GET", f"s/tuples/Doc?id={row}", limit=4)[0] == 200
    except TimeoutError:
        return False


def main() -> bool:
    up(nodes=5)
    deploy(PROGRAM, "--partitions", 128)
    call("POST", "s/tuples/Doc", [dict(id=row, text="x") for row in ROWS])
    send(4, signal.SIGKILL)
    send(5, signal.SIGKILL)
    time.sleep(3)
    with ThreadPoolExecutor(len(ROWS)) as pool:
        healthy = [row for row, found in zip(ROWS, pool.map(is_up, ROWS)) if found]
    lost = [row for row in ROWS if row not in healthy]
    log(len(healthy), "healthy rows")
    # The waiting tasks share no key with the later ones.
    even, odd = healthy[0::2], healthy[1::2]
    pick = random.Random(1).choice
    if not CONTROL:
        tasks = [
            dict(at=pick(even) + i, id=0, one=pick(lost), other=pick(even)) for i in range(30_000)
        ]
        call("POST", "s/tuples/Compare", tasks)
    time.sleep(1)
    slowest = 0
    for number in range(1, 3):
        began = time.time()
        task = dict(at=pick(odd), id=number, one=pick(odd), other=pick(odd))
        call("POST", "s/tuples/Compare", [task])
        done = dict(at=task["at"], id=number)
        found = until(lambda: done in call("GET", f"s/tuples/Done?at={task['at']}")["tuples"], 60)
        slowest = max(slowest, time.time() - began)
        log(task, "done" if found else "NOT done", "after %.1f s" % (time.time() - began))
    return slowest > 15


judge(main)
