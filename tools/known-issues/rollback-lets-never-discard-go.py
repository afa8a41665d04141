#!/usr/bin/env python3
# flake8: noqa: E501
# A deploy adds a neverDiscard bag, whose tasks fail. The operator rolls back, discards all parked
# tasks, and deploys again. Passes if the bag's tuples are still there. CONTROL=1 leaves the
# rollback out.


from harness.services import CONTROL, judge, say
from harness.spaces import bb, deploy, must, n, up

TYPES = "record Receipt(long id, long each) {} record Payment(long id, long parts) {}"
FIRST = "var receipts = rules.bag(Receipt.class, ids, Receipt::id);"
SECOND = (
    FIRST
    + """var payments = rules.bag(Payment.class, ids, Payment::id).neverDiscard("money would be lost");
rules.rule("pay", payments).fire((p, out) -> out.emit(receipts, new Receipt(p.id(), 100 / p.parts())));"""
)


def main():
    up(mb=300)
    must(deploy("s", TYPES, FIRST))
    must(deploy("s", TYPES, SECOND))
    must(n("s/tuples/Payment", [{"id": i, "parts": 0} for i in range(3)]))
    if must(n("s/await", ""))["failed_tasks"] != 3:
        raise RuntimeError("the tasks were not parked")
    if not CONTROL:
        say("rollback:", bb("rollback", "--space", "s", "--hide-tuples"))
    say("discard:", n("s/parked/all/discard", ""))
    must(deploy("s", TYPES, SECOND))
    left = must(n("s/tuples/Payment/count"))["count"]
    say("payments left of 3:", left)
    return left != 3


judge(main)
