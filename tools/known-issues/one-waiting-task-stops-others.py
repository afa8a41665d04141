#!/usr/bin/env python3
# Beside a lost partition, a transfer waits for an account that another waiting transfer holds.
# Passes if ten later transfers between other accounts of the same two sound partitions fire.
# CONTROL=1 leaves out the transfer into the held account.

import time

from harness.cluster import CONTROL, Cluster, main
from harness.outage import each, victims


BANK = """record Account(long id, long balance) {}
record Transfer(long from, long to) {}
public void define(Rules r) {
  var ids = r.ranged(12_000);
  var accounts = r.table(Account.class, ids, Account::id);
  r.rule("transfer", r.bag(Transfer.class, ids, Transfer::from))
      .with(accounts.existing(Transfer::from))
      .with(accounts.existing(Transfer::to))
      .fire((it, from, to, out) -> {
        from.set(new Account(it.from(), from.get().balance() - 1));
        to.set(new Account(it.to(), to.get().balance() + 1));
      });
}"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=5, heap="300m") as c:
        assert c.deploy_cli("s", BANK, "--partitions", "12", "--replicas", "3")[0] == 0
        c.write(
            "s",
            "Account",
            [{"id": 1000 * p + i, "balance": 0} for p in range(12) for i in range(20)],
        )
        # Keys are reserved in the order of their partitions, so the lost one must come last.
        doomed, node, lost = victims(c, lambda lost: lost and max(lost) > len(lost))
        for i in doomed:
            c.kill(i)
        time.sleep(6)
        q, p = [1000 * it for it in range(12) if it not in lost][:2]

        def transfer(source: int, target: int) -> None:
            c.must("POST", "/v1/spaces/s/tuples/Transfer", [{"from": source, "to": target}], node)
            time.sleep(1)

        def is_paid(account: int) -> bool:
            status, reply = c.call("GET", f"/v1/spaces/s/tuples/Account?id={account}", node=node)
            return status == 200 and reply["tuples"][0]["balance"] == 1

        transfer(q, 1000 * max(lost))
        if not CONTROL:
            transfer(p, q)
        for i in range(10, 20):
            transfer(p + i, q + i)
        time.sleep(20)
        fired = sum(each(is_paid, range(q + 10, q + 20)))
        print(fired, "of 10 transfers have fired")
        assert c.read("s", "Account", f"id={q + 1}", node)
        return fired < 10


main(test)
