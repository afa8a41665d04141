#!/usr/bin/env python3
# flake8: noqa: E501
# A bag's key is a record with the Set of a chat's two people. Passes if kafka out gives all of one
# chat's messages one Kafka key. CONTROL=1 makes the key of two sorted fields.

import json

from harness.broker import CONTROL, main, say, until

KEY = (
    ("long a, long b", "Math.min(m.from(), m.to()), Math.max(m.from(), m.to())")
    if CONTROL
    else ("Set<Long> people", "Set.of(m.from(), m.to())")
)
PROGRAM = (
    """import blackboard.api.*; import java.util.*;
public class App implements Program {
  record Chat(%s) {}
  record Message(long from, long to, long number) {}
  public void define(Rules rules) { rules.bag(Message.class, rules.hashed(Chat.class), m -> new Chat(%s)); }
}"""
    % KEY
)


def case(rig):
    rig.start()
    rig.deploy(PROGRAM)
    rig.kafka("create", "chats", 12)
    rig.blackboard(
        "write",
        "Message",
        json.dumps([{"from": 1 + i % 2, "to": 2 - i % 2, "number": i} for i in range(10)]),
        "--space",
        "s",
    )
    rig.connector("out", "Message", "chats", "g")
    until("all are sent", lambda: len(rig.dump("chats")) == 10)
    records = rig.dump("chats")
    keys = {it[0] for it in records}
    order = [json.loads(it[1])["number"] for it in records]
    say("keys", keys, "as a consumer gets them", order)
    return len(keys) > 1 or order != list(range(10))


main(case)
