#!/usr/bin/env python3
# flake8: noqa: E501
# One tuple that makes a rule search one long list for the members of another stops its
# partition, and the task is not parked at the 5 s limit.
# CONTROL=1 spends the time in a loop of the rule's own.

import os
import time

from harness.one_node import CONTROL, call, deploy, judge, node, started, write


def main():
    node()
    work = (
        "long n = 0; while (job.size() > 0) n++;"
        if CONTROL
        else "long n = Collections.disjoint(Arrays.asList(new Long[2 * job.size()]), Collections.nCopies(job.size(), 1L)) ? 0 : 1;"
    )
    deploy(
        "s",
        "public record Job(long id, int size) {} public record Done(long id, long n) {}",
        'var done = rules.bag(Done.class, ids, Done::id); rules.rule("work", rules.bag(Job.class, ids, Job::id)).fire((job, out) -> { %s out.emit(done, new Done(job.id(), n)); });'
        % work,
        1,
    )

    def cpu():
        stat = open(f"/proc/{started[0].pid}/stat").read().rsplit(")", 1)[1].split()
        return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")

    before, end = cpu(), time.time() + 110
    print(call("POST", "s/tuples/Job", [dict(id=1, size=1000000)]))
    while time.time() < end:
        status, reply = call("GET", "s/parked")
        if status == 200 and reply["tasks"]:
            print(reply["tasks"][0]["error"])
            write("s", "Done", [dict(id=2, n=0)])
            return False
        if cpu() - before > 30:
            status, reply = call("POST", "s/tuples/Done", [dict(id=2, n=0)])
            print("after 30 s of CPU, a write gets", status, reply)
            if status != 200:
                return True
        time.sleep(1)
    raise RuntimeError("the node got too little CPU")


judge(main)
