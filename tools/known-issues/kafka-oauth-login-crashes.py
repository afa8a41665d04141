#!/usr/bin/env python3
# flake8: noqa: E501
# kafka in logs in with SASL/OAUTHBEARER, by Kafka's own login module. Passes if the records arrive.
# CONTROL=1 uses SASL/PLAIN at the same listener.


from harness.broker import CONTROL, ORDERS, SASL_BROKER, SASL_PLAIN, SECURED, main, say, within

OAUTH = """security.protocol=SASL_PLAINTEXT
sasl.mechanism=OAUTHBEARER
sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required unsecuredLoginStringClaim_sub="app";
"""


def case(rig):
    rig.start(SASL_BROKER)
    rig.deploy(ORDERS)
    rig.kafka("create", "orders", 1)
    rig.kafka("allow", "TOPIC", "orders", "READ")
    rig.kafka("allow", "GROUP", "g", "READ")
    rig.produce("orders", [{"customer": i, "id": i} for i in range(10)])
    reader = rig.connector(
        "in",
        "Order",
        "orders",
        "g",
        "--kafka-config",
        rig.file("app.properties", SASL_PLAIN if CONTROL else OAUTH),
        servers=SECURED,
    )
    within(40, lambda: not reader.alive() or rig.count("Order") == 10)
    say(
        f"{rig.count('Order')} of 10 tuples; exit {reader.child.poll()}, output {reader.text()[:700]!r}"
    )
    return rig.count("Order") != 10


main(case)
