#!/usr/bin/env python3
# A bag loses its merge. One write's equal sort values must then be read in their order.
# CONTROL=1 never has the merge.

from harness.one_node import CONTROL, deploy, judge, node, read, write

IDS = [7 * n % 20 for n in range(20)]
JOB = "record Job(long id, int rank) {}"
RULES = "rules.bag(Job.class, ids, Job::id)%s.index().sortedBy(Job::rank);"


def main() -> bool:
    node()
    deploy("s", JOB, RULES % ("" if CONTROL else ".merge((a, b) -> b)"), 1)
    write("s", "Job", [{"id": number, "rank": 0} for number in IDS])
    deploy("s", JOB, RULES % "")
    return [job["id"] for job in read("s", "Job", "order_by=rank")] != IDS


judge(main)
