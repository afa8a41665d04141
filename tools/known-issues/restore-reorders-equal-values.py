#!/usr/bin/env python3
# After a backup and restore, a bag's tuples with equal sort values are read and taken in the order
# of their keys, not oldest first.
# CONTROL=1 leaves out the backup and the restore.


from harness.one_node import CONTROL, cli, deploy, judge, node, read, take, write


def main():
    node()
    deploy(
        "s",
        "public record Job(long customer, int priority, long number) {}",
        "rules.bag(Job.class, ids, Job::customer).index().sortedBy(Job::priority);",
        1,
    )
    for number, customer in enumerate([50, 40, 30, 20, 10, 45, 5]):
        write("s", "Job", [dict(customer=customer, priority=1, number=number)])
    before = [j["number"] for j in read("s", "Job", "order_by=priority")]
    assert before == list(range(7)), before
    s = "s"
    if not CONTROL:
        cli("backup", "s.backup", "--space", "s")
        cli("restore", "s.backup", "--space", "copy")
        s = "copy"
    after = [j["number"] for j in read(s, "Job", "order_by=priority")]
    taken = [take(s, "Job", "order_by=priority")[0]["number"] for _ in before]
    print("written", before, "read", after, "taken", taken)
    return after != before or taken != before


judge(main)
