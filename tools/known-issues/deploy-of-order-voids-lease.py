#!/usr/bin/env python3
# A worker holds a job behind a free older one, and a deploy adds leasedInOrder(). Passes unless the
# lease is then called expired long before its time. CONTROL=1 deploys another change.


from harness.one_node import CONTROL, call, deploy, judge, lease, node, write

TYPES, BAG = (
    "public record Job(long customer, long n) {}",
    "rules.bag(Job.class, ids, Job::customer)",
)


def main():
    node()
    deploy("s", TYPES, BAG + ";", 2)
    write("s", "Job", [dict(customer=1, n=1), dict(customer=1, n=2)])
    (held,) = lease("s", "Job", "n=2", ms=600000)["leases"]
    deploy(
        "s",
        TYPES + " static final int REVISION = 2;",
        BAG + (";" if CONTROL else ".leasedInOrder();"),
    )
    print("renew:", call("POST", f"s/leases/{held}/renew?lease_ms=600000"))
    status, reply = call("POST", f"s/leases/{held}/complete", {})
    print("complete:", status, reply)
    again = lease("s", "Job", "max_tuples=5&wait_ms=2000")
    print("the next worker gets", again["tuples"], again.get("deliveries"))
    return status == 404 and reply["error"] == "expired"


judge(main)
