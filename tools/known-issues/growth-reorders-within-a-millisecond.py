#!/usr/bin/env python3
# flake8: noqa: E501
# When a topic grows under a busy producer, `kafka in` still swaps records of one key, by chance.
# CONTROL=1 leaves the trigger out.

import json
import time

from harness.connectors import CONTROL, main, say, until, within

PROGRAM = """import blackboard.api.*;
public class App implements Program {
  record Order(long id, long seq) {}
  public void define(Rules rules) { rules.bag(Order.class, rules.hashed(Long.class), Order::id); }
}"""


def reads(rig, t, count, seconds=25):
    reader = rig.connector("in", "Order", t, t, space=t)
    began = time.monotonic()
    within(seconds, lambda: not reader.alive() or rig.count("Order", space=t) >= count)
    got = rig.count("Order", space=t)
    say(
        f"{got} of {count} tuples after {time.monotonic() - began:.0f} s; exit {reader.child.poll()}; {reader.text()[-450:]!r}"
    )
    reader.stop()
    return got == count


def audit(rig, t, count):
    last, seen, late = {}, [], []
    for row in rig.dump(t + "o"):
        it = json.loads(row[1])
        if last.get(it["id"], -1) > it["seq"]:
            late.append((it["seq"], last[it["id"]]))
        last[it["id"]] = max(it["seq"], last.get(it["id"], -1))
        seen.append(it["seq"])
    say(
        f"{len(seen)} records, {len(set(seen))} distinct, of {count}; {len(late)} came after a later one of their key"
    )
    if late:
        places = {json.loads(it.split(" ")[2])["seq"]: it for it in rig.kafka("places", t)}
        for a, b in late[:5]:
            say("  partition, timestamp, value:", places[a], "came after", places[b])
        say(
            "  greatest distance in ms:",
            max(int(places[b].split()[1]) - int(places[a].split()[1]) for a, b in late),
        )
    return bool(late) or sorted(seen) != list(range(count))


def live_growth(rig, t, control):
    count = 300_000
    rig.kafka("create", t, 6 if control else 2)
    rig.kafka("create", t + "o", 1)
    rig.kafka("gen", t, count, 20, "plain", 100)
    for n in () if control else (3, 4, 5, 6):
        time.sleep(0.6)
        rig.kafka("grow", t, n)
    rig.kafka("join")
    assert reads(rig, t, count, 90)
    out = rig.connector("out", "Order", t + "o", t + "o", space=t)
    until("the bag is drained", lambda: rig.count("Order", space=t) == 0)
    out.stop()
    return audit(rig, t, count)


def case(rig):
    rig.start("")
    rig.deploy(PROGRAM, "--partitions", 2, space="orders")
    return live_growth(rig, "orders", CONTROL)


if __name__ == "__main__":
    main(case)
