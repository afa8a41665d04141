#!/usr/bin/env python3
# flake8: noqa: E501
# With `leasedInOrder()` and `retry`, sound jobs that are leased with a failing one are given up
# without having been tried.
# CONTROL=1 leases one job at a time.

import time

from harness.one_node import CONTROL, deploy, finish, judge, lease, node, ok, read, write


def main():
    node()
    deploy(
        "s",
        "public record Job(long key, long n) {} public record Failed(Job job) {}",
        "rules.bag(Job.class, ids, Job::key).leasedInOrder().retry(3, Duration.ofMillis(20), rules.bag(Failed.class, ids, f -> f.job().key()), Failed::new);",
        2,
    )
    write("s", "Job", [dict(key=1, n=n) for n in range(4)])
    for _ in range(30):
        if not read("s", "Job"):
            break
        got = lease("s", "Job", f"wait_ms=1000&max_tuples={1 if CONTROL else 10}")
        # Only job 0 ever fails. To keep the order, the worker then gives back the rest untried.
        if got["tuples"] and got["tuples"][0]["n"] == 0:
            ok("POST", "s/leases/release", got["leases"])
        elif got["tuples"]:
            ok(
                "POST",
                "s/leases/complete",
                [dict(lease=name, outputs={}) for name in got["leases"]],
            )
        time.sleep(0.5)
        finish("s")
    else:
        raise RuntimeError("the jobs did not end")
    failed = sorted(f["job"]["n"] for f in read("s", "Failed"))
    print("given up:", failed)
    assert 0 in failed
    return failed != [0]


judge(main)
