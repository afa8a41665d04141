#!/usr/bin/env python3
# flake8: noqa: E501
# kafka out starts on a backlog of 31 MB of JSON, and its Kafka user has a quota of 250 kB/s, which
# allows that in about 125 s. Passes if half of it has left the bag within 300 s. CONTROL=1 raises
# Kafka's timeouts to ten minutes.

import json
import subprocess
import time

from harness.broker import CONTROL, ORDERS, SASL_BROKER, SASL_PLAIN, SECURED, main, say, within

PATIENT = "transaction.timeout.ms=600000\ndelivery.timeout.ms=600000\nmax.block.ms=600000\n"
FIELDS = [f"temperatureOfSensor{i}" for i in range(30)]


def case(rig):
    rig.start(SASL_BROKER)
    rig.deploy(
        ORDERS.replace("long id", "long id, int " + ", int ".join(FIELDS)), "--partitions", 4
    )
    rig.kafka("create", "orders", 1)
    rig.kafka("allow", "TOPIC", "orders", "WRITE")
    rig.allow_out("g")
    rig.kafka("quota", 250_000)
    backlog = "\n".join(
        json.dumps({"customer": i, "id": i, **dict.fromkeys(FIELDS, 21)}) for i in range(39_000)
    )
    subprocess.run(
        [rig.bin / "blackboard", "write", "Order", "--space", "s", "--cluster", rig.cluster],
        input=backlog,
        text=True,
        check=True,
        timeout=120,
    )
    out = rig.connector(
        "out",
        "Order",
        "orders",
        "g",
        "--kafka-config",
        rig.file("app.properties", SASL_PLAIN + (PATIENT if CONTROL else "")),
        servers=SECURED,
    )
    say("started")
    moved = within(300, lambda: time.sleep(10) or rig.count("Order") < 19_500)
    written = sum(it.stat().st_size for it in rig.folder.glob("broker/orders-0/*.log"))
    say(
        f"{rig.count('Order')} of 39000 are in the bag; the topic's log has {written // 10**6} MB; exit {out.child.poll()}, output {[it for it in out.text().splitlines() if it.startswith('waiting')][-2:]}"
    )
    return not moved


main(case)
