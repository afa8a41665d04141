#!/usr/bin/env python3
# A call completes leases on several partitions, and one output is forbidden by refuseWrites.
# CONTROL=1 sends that output to a table instead.

from harness.nodes import CONTROL, Node, call, deploy, healthy, need, ok, run, say


SOURCE = """import blackboard.api.*;
public class App implements Program {
  record Job(long id) {} record Payment(long id, long cents) {} record Row(long id) {}
  public void define(Rules r) {
    var ids = r.hashed(Long.class);
    r.bag(Job.class, ids, Job::id); r.table(Row.class, ids, Row::id);
    r.bag(Payment.class, ids, Payment::id)
        .refuseWrites(it -> it.cents() < 0, "only the rules make refunds");
  }
}"""
S = "/v1/spaces/s"


def main():
    Node("n1", 0, "--create")
    need(healthy(0, 1), "the node is not healthy")
    deploy(0, SOURCE, "App", options=("--partitions", 4))
    ok(0, "POST", S + "/tuples/Job", [{"id": id} for id in range(12)])
    leases = [
        ok(0, "POST", S + "/tuples/Job/lease?lease_ms=60000&id=%d" % id)["lease"]
        for id in range(12)
    ]
    body = [
        {"lease": lease, "outputs": {"Payment": [{"id": id, "cents": 100}]}}
        for id, lease in enumerate(leases)
    ]
    body[5]["outputs"] = (
        {"Row": [{"id": 5}]} if CONTROL else {"Payment": [{"id": 5, "cents": -100}]}
    )
    code, reply = call(0, "POST", S + "/leases/complete", body)
    say("the completion got", code, reply)
    need(code >= 400, "the output was not refused")
    jobs, payments = (
        ok(0, "GET", S + "/tuples/%s/count" % it)["count"] for it in ("Job", "Payment")
    )
    say(jobs, "of 12 jobs are left, and", payments, "outputs are stored")
    return jobs == 12 and payments == 0


run(main)
