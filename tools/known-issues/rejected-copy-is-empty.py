#!/usr/bin/env python3
# A topic allows records of 5 MB, and a bad one has 1.2 MB. Passes if TOPIC.rejected gets its key
# and value, or kafka in stops. CONTROL=1 makes it 0.9 MB.

import json

from harness.broker import CONTROL, ORDERS, main, say, until


def case(rig):
    rig.start()
    rig.deploy(ORDERS)
    rig.kafka("create", "orders", 1, "max.message.bytes=5000000")
    bad = json.dumps({"customer": 1, "id": 1, "scan": "a" * (900_000 if CONTROL else 1_200_000)})
    rig.produce("orders", [bad, {"customer": 2, "id": 2}])
    reader = rig.connector(
        "in",
        "Order",
        "orders",
        "g",
        "--kafka-config",
        rig.file("app.properties", "max.request.size=5000000"),
    )
    until("it is past the records", lambda: not reader.alive() or rig.committed("g") == 2)
    copies = rig.dump("orders.rejected")
    say(
        "keys and sizes of the copies", [(it[0], len(it[1])) for it in copies], reader.text()[-300:]
    )
    return reader.alive() and ["k", bad] not in [it[:2] for it in copies]


main(case)
