#!/usr/bin/env python3
# 100 watches with different templates are each polled without a pause, and one write of 0.6 MB
# matches them all. Each must get it. CONTROL=1 gives them the same template.

from concurrent.futures import ThreadPoolExecutor

from harness.one_node import CONTROL, call, deploy, judge, node, ok, write

WATCHES = 100
TUPLES = 600
TAGS = "abcdefg"
RECORDS = "record News(long topic, %s, String text) {}" % ", ".join(f"int {tag}" for tag in TAGS)


def watch(number: int) -> str:
    template = "".join(f"&{tag}=0" for bit, tag in enumerate(TAGS) if number >> bit & 1)
    return ok("POST", f"s/tuples/News/watch?topic=1{template}")["cursor"]


def ends_early(cursor: str) -> bool:
    seen = 0
    for _ in range(40):
        status, reply = call("GET", f"s/watches/{cursor}?wait_ms=5000")
        if status == 404:
            assert reply["error"] == "expired", reply
            return True
        if status == 200:
            cursor, seen = reply["cursor"], seen + len(reply["tuples"])
        if seen == TUPLES:
            return False
    raise RuntimeError("a watch neither ended nor got its events")


def main() -> bool:
    node()
    deploy("s", RECORDS, "rules.bag(News.class, ids, News::topic);", 1)
    cursors = [watch(0 if CONTROL else number) for number in range(WATCHES)]
    with ThreadPoolExecutor(WATCHES) as pool:
        ends = pool.map(ends_early, cursors)
        write("s", "News", [{"topic": 1, "text": "x" * 1000, **dict.fromkeys(TAGS, 0)}] * TUPLES)
        ended = sum(ends)
    print(ended, "watches ended")
    return ended > 0


judge(main)
