#!/usr/bin/env python3
# The cluster is down, and a monitor goes on asking a service for its origins once a second. Tables
# with stale=ok must still be answered at once. CONTROL=1: the monitor asks for a fresh route.

import time
from concurrent.futures import ThreadPoolExecutor

from harness.services import CONTROL, call, grid, healthy, judge, load, node, ok, say, serve

TABLE = "/v1/table?from=1,2&to=899,900&stale=ok"


def timed(path: str) -> tuple[int, float, str]:
    began = time.time()
    status, reply = call(0, path)
    return status, round(time.time() - began, 1), (reply or {}).get("message", "")


def main() -> bool:
    only = node()
    healthy(1)
    grid("g", 30)
    load("g.gr", "--coords", "g.co", "--partitions", 2)
    serve(0)
    ok(0, "/v1/origins", "depot,1,30000")
    ok(0, "/v1/origins")
    ok(0, TABLE)
    only.kill()
    polls, tables = [], []
    with ThreadPoolExecutor(80) as pool:
        for _ in range(30):
            polls.append(pool.submit(timed, "/v1/route?from=1&to=2" if CONTROL else "/v1/origins"))
            tables.append(pool.submit(timed, TABLE))
            time.sleep(1)
    say("polls:", [it.result()[:2] for it in polls])
    replies = [it.result() for it in tables]
    say("tables:", [it[:2] for it in replies], {it[2] for it in replies})
    return any(status != 200 or seconds > 5 for status, seconds, _ in replies)


judge(main)
