#!/usr/bin/env python3
# flake8: noqa: E501
# 100 watches are each polled without a pause, and one write of 0.6 MB arrives. Each must get it.
# CONTROL=1 has 10 watches.

import concurrent.futures

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = "public record News(long topic, String text) {} public void define(Rules r) { r.bag(News.class, r.hashed(Long.class), News::topic); }"
S = "/v1/spaces/s"


def test(folder):
    with Cluster(folder, nodes=1, heap="3g") as c:
        if c.deploy("s", PROGRAM, 2)[0] != 200:
            raise Harness("the deploy failed")
        cursors = [
            c.must("POST", S + "/tuples/News/watch?topic=1")["cursor"]
            for _ in range(10 if CONTROL else 100)
        ]

        def follow(cursor):
            seen = 0
            for _ in range(40):
                status, reply = c.call("GET", f"{S}/watches/{cursor}?wait_ms=5000")
                if status == 404:
                    return reply["error"]
                if status == 200:
                    cursor, seen = reply["cursor"], seen + len(reply["tuples"])
                if seen == 600:
                    return "whole"
            raise Harness("a watch neither ended nor got its events")

        with concurrent.futures.ThreadPoolExecutor(len(cursors)) as pool:
            ends = pool.map(follow, cursors)
            c.write("s", "News", [{"topic": 1, "text": "x" * 1000}] * 600)
            ends = list(ends)
        print({end: ends.count(end) for end in set(ends)})
        return "expired" in ends


main(test)
