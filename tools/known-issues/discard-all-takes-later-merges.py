#!/usr/bin/env python3
# "discard all" should remove only what was parked when it began. Here a writer parks further
# tuples of a merged bag once the discard is seen to be under way, which takes place by chance.
# CONTROL=1 uses a bag without a merge.

from concurrent.futures import ThreadPoolExecutor

from harness.one_node import CONTROL, deploy, judge, node, ok, write

RULES = """rules.rule("work", rules.bag(Job.class, ids, Job::id)%s)
    .fire((_, _) -> { throw new IllegalStateException(); });"""
EARLY, LATE = 100_000, 100


def count_parked() -> int:
    return ok("POST", "s/await?wait_ms=60000")["failed_tasks"]


def first_parked() -> list[str]:
    return [task["id"] for task in ok("GET", "s/parked?max_tasks=1")["tasks"]]


def main() -> bool:
    node()
    deploy("s", "record Job(long id) {}", RULES % ("" if CONTROL else ".merge((_, b) -> b)"), 1)
    write("s", "Job", [{"id": job} for job in range(EARLY)])
    assert count_parked() == EARLY
    first = first_parked()
    with ThreadPoolExecutor() as pool:
        discard = pool.submit(ok, "POST", "s/parked/all/discard")
        while first_parked() == first and not discard.done():
            pass
        write("s", "Job", [{"id": EARLY + job} for job in range(LATE)])
        print("written during the call:", not discard.done(), discard.result())
    left = count_parked()
    print(left, "of", LATE, "later tuples are left")
    return left < LATE


judge(main)
