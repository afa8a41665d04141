#!/usr/bin/env python3
# flake8: noqa: E501,E731
# One task takes from the first of 1,000 keys that has a tuple which passes its guard. Each key
# has 300 small tuples (2 MB in all), and only the last key has one that passes. The task must
# fire within 40 s. CONTROL=1: 250 tuples a key. It may pass by chance.

import os
import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Car(long cell, long seats) {} record Ask(long id, long seats) {} record Got(long id, long cell) {}
public void define(Rules r) { var ids = r.hashed(Long.class); var cars = r.bag(Car.class, ids, Car::cell); var got = r.bag(Got.class, ids, Got::id);
  r.rule("match", r.bag(Ask.class, ids, Ask::id)).with(cars.takeAny(a -> java.util.stream.LongStream.range(0, %d).boxed().toList()))
   .when((a, car) -> car.seats() >= a.seats()).fire((a, car, out) -> out.emit(got, new Got(a.id(), car.cell()))); }"""


def test(folder):
    keys = int(os.environ.get("KEYS", 1000))
    each = 250 if CONTROL else 300
    with Cluster(folder) as c:
        code, text = c.deploy_cli("s", PROGRAM % keys, "--partitions", "6")
        if code:
            raise Harness(text)
        for k in range(0, keys, 50):
            c.write(
                "s", "Car", [{"cell": j, "seats": 4} for j in range(k, k + 50) for _ in range(each)]
            )
        c.write("s", "Car", [{"cell": keys - 1, "seats": 8}])
        c.finish("s")
        t = time.time()
        c.write("s", "Ask", [{"id": 1, "seats": 6}])
        end = c.finish("s", int(os.environ.get("WAIT", 40000)))
        print(end, "after %.1f s" % (time.time() - t), c.read("s", "Got"))
        return not end["finished"] or end["failed_tasks"] > 0


main(test)
