#!/usr/bin/env python3
# One run changes 60,000 rows of 1 KB on one partition, while their watch is polled without a pause.
# It must get them all. CONTROL=1 is the same program without runs.

from concurrent.futures import ThreadPoolExecutor

from harness.one_node import CONTROL, call, deploy, judge, node, ok, write

ROWS = 60_000
RECORDS = "record Page(long id, String text) {} record Fill(long id) {}"

# The loop keeps the tasks slower than the reader.
RULES = """var pages = rules.table(Page.class, ids, Page::id);
var fills = rules.bag(Fill.class, ids, Fill::id);
rules.rule("fill", fills).with(pages.slot()).fire((fill, page, out) -> {
  long hash = fill.id();
  for (int i = 0; i < 100_000; i++) hash = hash * 31 + (hash >>> 7) + i;
  page.set(new Page(fill.id(), "x".repeat(1000) + hash));
  if (fill.id() > 1) out.emit(fills, new Fill(fill.id() - 1));
});"""


def ends_early(cursor: str) -> bool:
    seen = 0
    for _ in range(100_000):
        status, reply = call("GET", f"s/watches/{cursor}?wait_ms=5000")
        if status == 404:
            print("after", seen, "rows:", reply)
            assert reply["error"] == "expired", reply
            return True
        assert status == 200, reply
        cursor, seen = reply["cursor"], seen + len(reply["tuples"])
        if seen == ROWS:
            return False
    raise RuntimeError("the watch neither ended nor got its events")


def main() -> bool:
    node()
    deploy("s", RECORDS, ("" if CONTROL else "rules.inRuns();") + RULES, 1)
    cursor = ok("POST", "s/tuples/Page/watch")["cursor"]
    with ThreadPoolExecutor(1) as pool:
        ended = pool.submit(ends_early, cursor)
        write("s", "Fill", [{"id": ROWS}])
        return ended.result()


judge(main)
