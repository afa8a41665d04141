#!/usr/bin/env python3
# flake8: noqa: E501
# kafka out is started on a topic that it may only read, and exits. It is started again on the right
# topic, whose default group differs. Passes if all tuples then arrive, or it exits and so asks for
# the operator. CONTROL=1 leaves out the first start.

import json

from harness.broker import CONTROL, ORDERS, SASL_BROKER, SASL_PLAIN, SECURED, main, say, within


def case(rig):
    rig.start(SASL_BROKER)
    rig.deploy(ORDERS)
    for topic, right in ("orders", "READ"), ("orders-out", "WRITE"):
        rig.kafka("create", topic, 1)
        rig.kafka("allow", "TOPIC", topic, right)
        rig.allow_out("blackboard-s-Order-to-" + topic)

    def write(ids):
        rig.blackboard(
            "write",
            "Order",
            json.dumps([{"customer": i % 20, "id": i} for i in ids]),
            "--space",
            "s",
        )

    def out(topic):
        return rig.spawn(
            "out",
            rig.bin / "blackboard",
            "kafka",
            "out",
            "--cluster",
            rig.cluster,
            "--space",
            "s",
            "--type",
            "Order",
            "--kafka",
            SECURED,
            "--kafka-config",
            rig.file("app.properties", SASL_PLAIN),
            "--topic",
            topic,
        )

    write(range(100))
    if not CONTROL:
        wrong = out("orders")
        say("the first start: exit", wrong.child.wait(90), wrong.text()[-200:])
    right = out("orders-out")
    write(range(100, 200))
    within(40, lambda: not right.alive() or rig.count("Order") == 0)
    ids = sorted(json.loads(it[1])["id"] for it in rig.dump("orders-out"))
    say(
        f"{len(ids)} of 200 in Kafka, {rig.count('Order')} in the bag; exit {right.child.poll()}, output {right.text()!r}"
    )
    return right.alive() and ids != list(range(200))


main(case)
