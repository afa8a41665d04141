#!/usr/bin/env python3
# An `at` timer and a later `after` timer both come due while a paused rule holds up the run.
# Then their node restarts. It was upgraded from 0.5.0, whose bin folder is $OLD.
# CONTROL=1 finalizes the upgrade first.

import os
import subprocess
import time
from datetime import datetime, timezone

from harness import one_node
from harness.one_node import BIN, CONTROL, ENV, deploy, judge, node, ok, read, write

RECORDS = """record Early(long id, Instant at) {} record Late(long id) {}
record Gate(long id) {} record Log(long id, String text) {}"""
RULES = """rules.inRuns();
rules.rule("gate", rules.bag(Gate.class, ids, Gate::id)).fire((_, _) -> {});
var logs = rules.table(Log.class, ids, Log::id);
rules.rule("early", rules.bag(Early.class, ids, Early::id)).at(Early::at).with(logs.slot())
    .fire((it, log, _) -> log.set(new Log(it.id(), log.get().text() + " early")));
rules.rule("late", rules.bag(Late.class, ids, Late::id)).after(Duration.ofSeconds(8))
    .with(logs.slot())
    .fire((it, log, _) -> log.set(new Log(it.id(), log.get().text() + " late")));"""


def fired() -> list[str]:
    return read("s", "Log")[0]["text"].split()


def main() -> bool:
    one_node.BIN = os.environ["OLD"]
    old = node()
    old.terminate()
    old.wait(60)
    one_node.BIN = BIN
    process = node()
    if CONTROL:
        subprocess.run([f"{BIN}/blackboard", "cluster", "finalize"], env=ENV, check=True)
    deploy("s", RECORDS, RULES, 1)
    write("s", "Log", [{"id": 1, "text": ""}])
    ok("POST", "s/rules/gate/pause")
    due = time.time() + 4
    write("s", "Early", [{"id": 1, "at": datetime.fromtimestamp(due, timezone.utc).isoformat()}])
    write("s", "Late", [{"id": 1}])
    time.sleep(1)
    write("s", "Gate", [{"id": 1}])
    assert time.time() < due, "the run was held up too late"
    time.sleep(11)
    write("s", "Gate", [{"id": 2}])
    process.kill()
    process.wait()
    node()
    ok("POST", "s/rules/gate/resume")
    for _ in range(300):
        if len(order := fired()) == 2:
            print(order)
            return order != ["early", "late"]
        time.sleep(0.1)
    raise RuntimeError("the timers did not fire")


judge(main)
