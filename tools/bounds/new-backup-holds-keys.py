#!/usr/bin/env python3
# A node of 0.5.0, whose bin folder is $OLD, confirms a write under an idempotency key. It is
# upgraded and backed up. After a restore, a repeat of the write does nothing. CONTROL=1 restores a
# backup that 0.5.0 made instead.

import os
import subprocess

from harness import one_node
from harness.one_node import BIN, CONTROL, ENV, deploy, judge, node, ok, read


def blackboard(*words: str) -> None:
    subprocess.run([f"{one_node.BIN}/blackboard", *words], env=ENV, check=True)


def main() -> bool:
    one_node.BIN = os.environ["OLD"]
    old = node()
    deploy("s", "record Payment(long id) {}", "rules.bag(Payment.class, ids, Payment::id);", 1)
    ok("POST", "s/tuples/Payment", [{"id": 1}], key="payment-1")
    blackboard("backup", "--space", "s", "old.backup")
    old.terminate()
    old.wait(60)
    one_node.BIN = BIN
    node()
    blackboard("backup", "--space", "s", "new.backup")
    ok("DELETE", "s")
    blackboard("restore", "--space", "s", "old.backup" if CONTROL else "new.backup")
    ok("POST", "s/tuples/Payment", [{"id": 1}], key="payment-1")
    payments = read("s", "Payment")
    print(payments)
    assert payments
    return len(payments) > 1


judge(main)
