#!/usr/bin/env python3
# A write is repeated under its idempotency key after a backup and restore, on a node that was
# upgraded from 0.5.0, whose bin folder is $OLD. CONTROL=1 finalizes the upgrade before the backup,
# instead of after it.

import os
import subprocess

from harness import one_node
from harness.one_node import BIN, CONTROL, ENV, deploy, judge, node, ok, read


def blackboard(*words: str) -> None:
    subprocess.run([f"{BIN}/blackboard", *words], env=ENV, check=True)


def main() -> bool:
    one_node.BIN = os.environ["OLD"]
    old = node()
    old.terminate()
    old.wait(60)
    one_node.BIN = BIN
    node()
    if CONTROL:
        blackboard("cluster", "finalize")
    deploy("s", "record Payment(long id) {}", "rules.bag(Payment.class, ids, Payment::id);", 1)
    ok("POST", "s/tuples/Payment", [{"id": 1}], key="payment-1")
    blackboard("backup", "--space", "s", "s.backup")
    if not CONTROL:
        blackboard("cluster", "finalize")
    ok("DELETE", "s")
    blackboard("restore", "--space", "s", "s.backup")
    ok("POST", "s/tuples/Payment", [{"id": 1}], key="payment-1")
    payments = read("s", "Payment")
    print(payments)
    assert payments
    return len(payments) > 1


judge(main)
