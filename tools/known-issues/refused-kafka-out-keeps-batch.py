#!/usr/bin/env python3
# A running `kafka out` loses the right to write its topic, and exits. Passes if a connector of
# another group can then drain the bag. CONTROL=1 stops the first connector in place of that.

import time
from pathlib import Path

from harness.maps import CONTROL, judge, say
from harness.topics import Kafka, blackboard, connector, deploy_orders, order, until, within


def is_drained() -> bool:
    return int(blackboard("count", "Order")) == 0


def main() -> bool:
    kafka = Kafka()
    deploy_orders()
    for topic in "first", "second":
        kafka.ask("create", topic, 1)
    first = connector("out", "first")
    blackboard("write", "Order", order(1, 1))
    until("the first tuple is sent", is_drained)
    if CONTROL:
        first.terminate()
    else:
        kafka.ask("forbid-writes", "first")
    time.sleep(2)
    blackboard("write", "Order", order(1, 2))
    say("exit", first.wait(90), Path("first.log").read_text()[-400:])
    connector("out", "second")
    until("the second connector works", lambda: "Working" in Path("second.log").read_text())
    return not within(25, is_drained)


judge(main)
