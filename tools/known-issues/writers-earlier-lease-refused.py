#!/usr/bin/env python3
# A `write` token leases a job, a deploy adds @OpenToWriters, and the token completes its lease
# over HTTP. CONTROL=1 deploys without the annotation.

import json

from harness.secured import CONTROL, Cluster, deploy, main, need, show

TYPES = "public record Order(long id) {} public record Job(long id) {}"
BAGS = "rules.bag(Order.class, ids, Order::id); rules.bag(Job.class, ids, Job::id);"


def trial(c: Cluster) -> bool:
    c.up()
    deploy(c, TYPES, BAGS)
    writer = c.token(c.add("app", "write", "s"))

    def post(path: str, body: object = None) -> tuple[int, str]:
        return show(path, c.call(c.web(1), "POST", "/v1/spaces/s/" + path, writer, body))

    need(post("tuples/Job", [{"id": 1}])[0] == 200, "the write")
    (lease,) = json.loads(post("tuples/Job/lease?lease_ms=120000")[1])["leases"]
    deploy(c, TYPES, BAGS, "" if CONTROL else "@OpenToWriters({P.Order.class})")
    status, _ = post(f"leases/{lease}/complete", {})
    need(status in (200, 403), "no answer")
    return status == 403


main(trial, nodes=1)
