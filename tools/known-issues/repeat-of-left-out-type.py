#!/usr/bin/env python3
# flake8: noqa: E501
# A keyed write, take and removal are repeated after a rollback to a program that lacks their types.
# Each must get its first reply. CONTROL=1 leaves the rollback out.

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Job(long id) {} record Row(long id) {} record Old(long id) {}
public void define(Rules r) { var ids = r.hashed(Long.class); r.bag(Old.class, ids, Old::id); %s }
"""
ADDED = "r.bag(Job.class, ids, Job::id); r.table(Row.class, ids, Row::id);"
CALLS = ("POST", "Job", [{"id": 1}]), ("POST", "Job/take", None), ("DELETE", "Row?id=1", None)


def send(cluster):
    return [
        cluster.call(method, "/v1/spaces/s/tuples/" + path, body, key=path)
        for method, path, body in CALLS
    ]


def test(folder):
    with Cluster(folder, 1) as cluster:
        for more in "", ADDED:
            if cluster.deploy("s", PROGRAM % more, 4)[0] != 200:
                raise Harness("a deploy failed")
        first = send(cluster)
        if any(status != 200 for status, _ in first):
            raise Harness(str(first))
        if not CONTROL:
            cluster.must("POST", "/v1/spaces/s/rollback")
        again = send(cluster)
        print(first, again, sep="\n")
        return first != again


main(test)
