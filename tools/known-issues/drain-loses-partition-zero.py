#!/usr/bin/env python3
# flake8: noqa: E501
# A free-running space on five nodes drains for a new revision, which a slow task prolongs. Just
# then partition 0 loses its majority. Tasks that do not need it must go on, within 40 s.
# CONTROL=1 kills the same nodes after the switch.

import itertools
import threading
import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Slow(long key, long x) {} record Ping(long key) {} record Idle(long key) {}
public void define(Rules r) { var keys = r.ranged(10); var slow = r.bag(Slow.class, keys, Slow::key);
  r.rule("slow", slow).fire((s, out) -> { long x = s.x(); for (int i = 0; i < 700_000_000; i++) x = x * 31 + (x >>> 7) + i; out.emit(slow, new Slow(s.key(), x)); });
  r.rule("ping", r.bag(Ping.class, keys, Ping::key)).fire((p, out) -> {});
  r.rule("idle", r.bag(Idle.class, keys, Idle::key)).fire((p, out) -> {}); }"""


def test(folder):
    with Cluster(folder, nodes=5) as c:
        if c.deploy_cli("s", PROGRAM, "--partitions", "10")[0]:
            raise Harness("the deploy failed")
        c.healthy()
        parts = c.must("GET", "/v1/cluster")["spaces"][0]["partitions"]
        doomed, key = next(
            (set(two), key)
            for two in itertools.combinations(parts[0]["replicas"], 2)
            for key, part in enumerate(parts)
            if part["leader"] not in two and len(set(part["replicas"]) - set(two)) >= 2
        )
        node = parts[key]["leader"] - 1
        slow = next(n for n, it in enumerate(parts) if n > 0 and it["leader"] != node + 1)

        def waiting():
            return c.must("GET", "/v1/spaces/s/tuples/Ping/explain?key=%d" % key, node=node)[
                "tuples"
            ]

        def ping_waits(seconds):
            # Without an idempotency key, whose home may be lost too.
            c.must("POST", "/v1/spaces/s/tuples/Ping", [{"key": key}], node)
            end = time.time() + seconds
            while time.time() < end and waiting():
                time.sleep(0.05)
            return waiting()

        def meets_drain(verb):
            revising = threading.Thread(
                target=c.call,
                args=("POST", "/v1/spaces/s/rules/idle/" + verb, None, node),
                daemon=True,
            )
            revising.start()
            while revising.is_alive():
                if ping_waits(0.3) and not CONTROL:
                    return True
            return CONTROL

        c.write("s", "Slow", [{"key": slow, "x": 1}])
        if not any(meets_drain(verb) for verb in ["pause", "resume"] * 3):
            raise Harness("no drain was long enough")
        for each in doomed:
            c.kill(each - 1)
        if not CONTROL and not ping_waits(1):
            raise Harness("the drain ended before the nodes died")
        stuck = ping_waits(40)
        print("still waiting:", stuck)
        return bool(stuck)


main(test)
