#!/usr/bin/env python3
# flake8: noqa: E501,E731
# Timers with `at` that fall due during a restart fire in the order of arrival, so an earlier
# instant overwrites a later one at the same key.
# CONTROL=1 leaves out the restart.

import datetime
import time

from harness.one_node import CONTROL, call, deploy, judge, node, read, write


def main():
    p = node()
    deploy(
        "s",
        "public record Change(long item, Instant from, long cents) {} public record Price(long item, long cents) {}",
        """
var prices = rules.table(Price.class, ids, Price::item);
rules.rule("apply", rules.bag(Change.class, ids, Change::item)).at(Change::from).with(prices.slot())
    .fire((change, price, out) -> price.set(new Price(change.item(), change.cents())));""",
        1,
    )
    now = time.time()
    at = lambda s: datetime.datetime.fromtimestamp(now + s, datetime.timezone.utc).strftime(
        "%Y-%m-%dT%H:%M:%S.%fZ"
    )
    write("s", "Change", [{"item": 1, "from": at(10), "cents": 100}])  # The sale's end.
    write("s", "Change", [{"item": 1, "from": at(6), "cents": 50}])  # Its start.
    assert time.time() < now + 5
    if not CONTROL:
        p.kill()
        p.wait()
    time.sleep(now + 11 - time.time())
    if not CONTROL:
        node()
    for _ in range(300):
        if call("GET", "s/tuples/Change") == (200, {"tuples": []}):
            break
        time.sleep(0.1)
    else:
        raise RuntimeError("the timers did not fire")
    (price,) = read("s", "Price")
    print(price)
    return price["cents"] != 100


judge(main)
